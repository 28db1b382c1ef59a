package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// maxEncodeBytes limits the plaintext that one write encodes.
	maxEncodeBytes = 128 << 10
	// A client can read only whole WebSocket frames and TLS records. One of smallRecordBytes takes 0.5 s at 64 kbit/s,
	// but costs a fast link a fifth of its throughput. So beyond fastLinkBytes in one second, a connection gets the
	// largest frame that fits a TLS record (journal/slow-links.md).
	smallRecordBytes = 4 << 10
	largeRecordBytes = 16<<10 - ws.MaxHeaderSize
	fastLinkBytes    = 1 << 20
	// maxEncodedBytes is reached only by a client that requests pongs or key updates and does not
	// read them. It is disconnected.
	maxEncodedBytes = 2 * maxEncodeBytes
	// recordHeaderBytes is the size of a TLS record's header.
	recordHeaderBytes = 5
)

// codec translates between a connection's plain stream and the TLS records or WebSocket frames on
// its socket. It runs on the loop, after the handshake.
type codec struct {
	cold coldState
	// handshakeBytes estimates the buffers that crypto/tls keeps after a large handshake.
	handshakeBytes int
	tls            *tls.Conn // Nil without TLS.
	records        recordConn
	websocket      *websocketDecoder // Nil without WebSocket.
	// encoded holds whole records or frames that wait for the socket.
	encoded sendQueue
	// sentRecords has a client's latest records or frames, which include all that TCP has not acknowledged.
	sentRecords []recordSize
	// periodBytes is the plaintext that has been encoded in the second up to periodEnd.
	periodBytes int
	periodEnd   time.Duration
	// inputErr is set once the other end has ended its stream or violated the protocol.
	inputErr error
	// hasNoBufferedRecord is set once tls has consumed the records that it read during the handshake. From then on,
	// it gets one record at a time.
	hasNoBufferedRecord bool
}

// recordConn is the net.Conn beneath a tls.Conn. During the handshake it forwards to a blocking
// connection. Then it reads and writes memory, so the connection needs no goroutine.
type recordConn struct {
	handshake io.ReadWriter
	input     []byte
	output    *sendQueue
	// headerBytes counts what has been read of the current record's header. Once that is complete, bodyBytes is the unread rest.
	headerBytes, bodyBytes int
}

// errNoInput is temporary, so a tls.Conn keeps its partial record and can read again later.
var errNoInput net.Error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string   { return "no input is buffered" }
func (noInputError) Timeout() bool   { return true }
func (noInputError) Temporary() bool { return true }

func (r *recordConn) Read(buffer []byte) (int, error) {
	if r.handshake != nil {
		byteCount, err := r.handshake.Read(buffer)
		for data := buffer[:byteCount]; len(data) > 0; {
			data = data[r.advanceRecord(data):]
		}
		return byteCount, err
	}
	if len(r.input) == 0 {
		return 0, errNoInput
	}
	// A tls.Conn never shrinks its buffer, and doubles it whenever the start of the next record is at its end.
	byteCount := r.advanceRecord(r.input[:min(len(buffer), len(r.input))])
	copy(buffer, r.input[:byteCount])
	r.input = r.input[byteCount:]
	return byteCount, nil
}

// advanceRecord passes the bytes of data that belong to the current TLS record, and returns their number.
func (r *recordConn) advanceRecord(data []byte) (byteCount int) {
	for ; r.headerBytes < recordHeaderBytes; r.headerBytes++ {
		if byteCount == len(data) {
			return byteCount
		}
		// The header ends with the body's length, in two bytes (RFC 8446 section 5.1).
		r.bodyBytes = r.bodyBytes&0xff<<8 | int(data[byteCount])
		byteCount++
	}
	passedBytes := min(r.bodyBytes, len(data)-byteCount)
	if r.bodyBytes -= passedBytes; r.bodyBytes == 0 {
		r.headerBytes = 0
	}
	return byteCount + passedBytes
}

func (r *recordConn) Write(data []byte) (int, error) {
	if r.handshake != nil {
		return r.handshake.Write(data)
	}
	r.output.push(data)
	return len(data), nil
}

// The owner of the socket closes it and enforces its timeouts.
func (*recordConn) Close() error                     { return nil }
func (*recordConn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*recordConn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*recordConn) SetDeadline(time.Time) error      { return nil }
func (*recordConn) SetReadDeadline(time.Time) error  { return nil }
func (*recordConn) SetWriteDeadline(time.Time) error { return nil }

func newCodec(handshake io.ReadWriter) *codec {
	k := &codec{}
	k.records = recordConn{handshake: handshake, output: &k.encoded}
	return k
}

// takeReadAhead ends the handshake phase and returns the bytes that were read beyond the handshake.
func (k *codec) takeReadAhead() []byte {
	readAhead := k.records.input
	k.records.handshake, k.records.input = nil, nil
	return readAhead
}

// decode delivers the plain bytes in data to c. It may overwrite data.
func (k *codec) decode(c *conn, data []byte) {
	if k.inputErr != nil {
		return
	}
	encodedBytes := k.encoded.byteCount
	if k.tls == nil {
		k.deliverPlaintext(c, data)
	} else {
		k.decrypt(c, data)
	}
	if k.encoded.byteCount > maxEncodedBytes {
		c.closeWithError(fmt.Errorf("%d bytes of control replies are unread, the limit is %d", k.encoded.byteCount, maxEncodedBytes))
	} else if k.encoded.byteCount > encodedBytes {
		c.loop.scheduler.ScheduleWrite(&c.flow, stream.Normal)
	}
}

func (k *codec) decrypt(c *conn, data []byte) {
	k.records.input = data
	buffer := c.loop.reader.plaintext[:]
	var err error
	for err == nil && k.inputErr == nil {
		length := 0
		for err == nil && length < len(buffer) {
			var byteCount int
			byteCount, err = k.tls.Read(buffer[length:])
			length += byteCount
			// A further call would only find that out, and allocate.
			if err == nil && length < len(buffer) && len(k.records.input) == 0 && k.hasNoBufferedRecord {
				err = errNoInput
			}
		}
		k.deliverPlaintext(c, buffer[:length])
	}
	k.records.input, k.hasNoBufferedRecord = nil, true
	if k.inputErr == nil && !errors.Is(err, errNoInput) {
		k.inputErr = err
	}
}

func (k *codec) deliverPlaintext(c *conn, data []byte) {
	if k.websocket != nil {
		data, k.inputErr = k.websocket.decode(data, k)
	}
	c.deliver(data)
}

// encode moves the first bytes of c's queue to the encoded queue, once that is empty. The frames and records are as
// large as the link allows, however many messages they hold.
func (k *codec) encode(c *conn) {
	plain := &c.queue
	if k.encoded.byteCount > 0 {
		return
	}
	if now := c.loop.clock.Now; now >= k.periodEnd {
		k.periodBytes, k.periodEnd = 0, now+time.Second
	}
	recordBytes := smallRecordBytes
	switch {
	case c.isPeer:
		recordBytes = maxEncodeBytes
	case k.periodBytes >= fastLinkBytes:
		recordBytes = largeRecordBytes
	}
	byteCount := min(plain.byteCount, maxEncodeBytes/recordBytes*recordBytes)
	k.periodBytes += byteCount
	for byteCount > 0 {
		if !c.isPeer && len(k.sentRecords) == cap(k.sentRecords) {
			k.reserveSentRecords(c.descriptor)
		}
		previousBytes := k.encoded.byteCount
		plainBytes := k.encodeRecord(plain, &c.loop.writer, min(recordBytes, byteCount))
		if byteCount -= plainBytes; !c.isPeer {
			k.sentRecords = append(k.sentRecords, recordSize{uint16(plainBytes), uint16(k.encoded.byteCount - previousBytes)})
		}
	}
}

func (k *codec) encodeRecord(plain *sendQueue, w *writer, maxBytes int) (byteCount int) {
	vectors, byteCount := plain.gather(w.vectors[:0], maxBytes)
	data := vectors[0]
	if len(vectors) > 1 || k.websocket != nil {
		data = w.getScratch(ws.MaxHeaderSize + byteCount)
		if k.websocket != nil {
			data = k.websocket.appendHeader(data, ws.OpBinary, byteCount)
		}
		for _, vector := range vectors {
			data = append(data, vector...)
		}
	}
	k.writePlaintext(data)
	plain.discard(byteCount)
	return byteCount
}

func (k *codec) writePlaintext(data []byte) {
	if k.tls == nil {
		k.encoded.push(data)
	} else if _, err := k.tls.Write(data); err != nil && k.inputErr == nil {
		// A write to memory fails only after a fatal alert, which a read has reported already.
		k.inputErr = err
	}
}

// encodeClose queues the orderly end of the WebSocket and TLS streams.
func (k *codec) encodeClose() {
	if k.websocket != nil {
		k.websocket.writeControlFrame(k, ws.OpClose, ws.NewCloseFrameBody(getCloseStatus(k.inputErr), ""))
	}
	if k.tls != nil {
		_ = k.tls.CloseWrite()
	}
}
