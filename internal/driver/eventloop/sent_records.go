package eventloop

import "slices"

// minSentRecordCapacity is the number of writes that share the system call which finds the acknowledged records.
const minSentRecordCapacity = 32

// recordSize has the sizes of one TLS record or WebSocket frame, of at most largeRecordBytes.
type recordSize struct{ plainBytes, encodedBytes uint16 }

// countUnacknowledgedPlaintext converts the encoded bytes that TCP has not acknowledged, and forgets the other records.
// Control frames are not listed, which can only make the result higher.
func (k *codec) countUnacknowledgedPlaintext(descriptor int) (plainBytes int) {
	index := len(k.sentRecords)
	for encodedBytes := k.encoded.byteCount + countKernelSendBytes(descriptor); encodedBytes > 0 && index > 0; {
		index--
		encodedBytes -= int(k.sentRecords[index].encodedBytes)
		plainBytes += int(k.sentRecords[index].plainBytes)
	}
	k.sentRecords = slices.Delete(k.sentRecords, 0, index)
	return plainBytes
}

// reserveSentRecords leaves at least half of sentRecords free.
func (k *codec) reserveSentRecords(descriptor int) {
	if len(k.sentRecords) > 0 {
		k.countUnacknowledgedPlaintext(descriptor)
	}
	capacity := max(2*len(k.sentRecords), minSentRecordCapacity)
	if cap(k.sentRecords) < capacity || cap(k.sentRecords) > 4*capacity {
		k.sentRecords = append(make([]recordSize, 0, capacity), k.sentRecords...)
	}
}
