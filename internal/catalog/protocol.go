package catalog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/wire"
)

// A connection starts with one request and one response, each a length and a JSON object. A session
// then continues with gob messages, which cost a fraction of JSON, and a Raft connection with Raft's
// own protocol. Both encodings ignore unknown fields, so adjacent versions can add them.
const (
	maxRequestBytes = 1 << 20
	// maxMessageBytes limits responses and session messages, which can hold a whole state.
	maxMessageBytes = 64 << 20
	// requestTimeout limits a call that the peer answers from memory.
	requestTimeout = time.Second
)

type requestKind string

const (
	// kindDescribe returns a description. It is the only request that needs no common cluster.
	kindDescribe requestKind = "describe"
	// kindAnnounce tells a broker that the sender is the leader.
	kindAnnounce requestKind = "announce"
	// kindSession opens a session with the leader and returns its Raft term.
	kindSession requestKind = "session"
	// kindQuery runs an operator's query on the leader, and kindFallbackQuery on any broker.
	kindQuery         requestKind = "query"
	kindFallbackQuery requestKind = "fallback_query"
	// kindInspect returns an inspection.
	kindInspect requestKind = "inspect"
	kindRaft    requestKind = "raft"
	// kindRelay connects the sender to another broker, whose own request and response follow.
	kindRelay requestKind = "relay"
)

// header identifies the sender of a request or a response.
type header struct {
	MinVersion  int           `json:"min_version"`
	MaxVersion  int           `json:"max_version"`
	ClusterID   uint64        `json:"cluster_id"`
	Epoch       uint64        `json:"epoch"`
	DirectoryID uint64        `json:"directory_id"`
	Node        wire.NodeInfo `json:"node"`
}

type request struct {
	Sender header      `json:"sender"`
	Kind   requestKind `json:"kind"`
	// DirectoryVersion is the sender's, for kindDescribe.
	DirectoryVersion uint64 `json:"directory_version,omitempty"`
	// IsStarting is set in a kindDescribe of a node that has not finished its discovery.
	IsStarting bool `json:"is_starting,omitempty"`
	// NeedsUpgradeReport makes a kindDescribe also return the broker's assignment.UpgradeReport.
	NeedsUpgradeReport bool `json:"needs_upgrade_report,omitempty"`
	// RecordedBroker is set in a kindDescribe that calls a broker without a link.
	RecordedBroker recordedBroker `json:"recorded_broker,omitzero"`
	// BanVersion is that of the sender's bans. If it is set, a kindDescribe or a gateway's kindSession returns newer ones.
	BanVersion *uint64 `json:"ban_version,omitempty"`
	// Term is the sender's Raft term, for kindAnnounce.
	Term uint64 `json:"term,omitempty"`
	// StateVersion is that of the sender's state, for kindDescribe, kindSession and kindInspect.
	StateVersion uint64 `json:"state_version,omitempty"`
	// StateTimelineID completes StateVersion to a control.Revision, for kindInspect.
	StateTimelineID uint64 `json:"state_timeline_id,omitempty"`
	// Registration and ExplicitSettings are set for kindSession.
	Registration     control.Registration `json:"registration,omitzero"`
	ExplicitSettings wire.Cluster         `json:"explicit_settings,omitzero"`
	Query            query                `json:"query,omitzero"`
	// PromisedEpoch makes a kindInspect also abandon every earlier epoch in favor of the sender's rebuild.
	PromisedEpoch uint64 `json:"promised_epoch,omitempty"`
	// NeedsPolicies makes a kindInspect also return the broker's newest policies.
	NeedsPolicies bool `json:"needs_policies,omitempty"`
	// VoterID is the data directory that a kindRaft must reach.
	VoterID uint64 `json:"voter_id,omitempty"`
	// Relay is set for kindRelay.
	Relay relayTarget `json:"relay,omitzero"`
	// skipsRouteSearch is not sent. It keeps a failure from starting a search for a relay.
	skipsRouteSearch bool
	// onRefusal is not sent either.
	onRefusal refusalPolicy
}

type response struct {
	Sender header          `json:"sender"`
	Error  *remoteError    `json:"error,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
}

var (
	// errIncompatible marks a peer of another cluster or protocol version.
	errIncompatible = errors.New("incompatible node")
	// errWrongProtocol is the usual result of dialing a client port or an admin port.
	errWrongProtocol = errors.New("the other end does not speak the peer protocol; --join and --bootstrap take a broker's --listen address")
	// errNoLeader means that the request did not reach a catalog leader.
	errNoLeader = errors.New("the catalog has no reachable leader")
	// errRefused marks the peer's final answer, unlike a network failure or a retryable condition.
	errRefused = errors.New("refused")
)

// errorClasses are the errors that keep their identity across a connection. The index is the wire code.
var errorClasses = []error{errRefused, errIncompatible, errNoLeader, control.ErrRetry, control.ErrUnknownNode}

// remoteError is an error that a peer has returned.
type remoteError struct {
	Code    uint   `json:"code"`
	Message string `json:"message"`
}

func newRemoteError(err error) *remoteError {
	remote := &remoteError{Message: err.Error()}
	for code, class := range errorClasses {
		if errors.Is(err, class) {
			remote.Code = uint(code)
		}
	}
	return remote
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Unwrap() error {
	if e.Code < uint(len(errorClasses)) {
		return errorClasses[e.Code]
	}
	return nil
}

func writeFrame(conn io.Writer, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

// readFrame reads no byte beyond the frame, so another protocol can follow it.
func readFrame(conn io.Reader, maxBytes uint32, value any) error {
	var length uint32
	if err := binary.Read(conn, binary.BigEndian, &length); err != nil {
		return err
	}
	if length == binary.BigEndian.Uint32([]byte(admission.Refusal)) {
		return admission.ErrBusy
	}
	if length > maxBytes {
		return fmt.Errorf("%w: a frame of %d bytes exceeds the limit of %d bytes", errWrongProtocol, length, maxBytes)
	}
	var body bytes.Buffer
	if _, err := io.CopyN(&body, conn, int64(length)); err != nil {
		return err
	}
	return json.Unmarshal(body.Bytes(), value)
}

func (a *Agent) buildHeader() header {
	own := a.getIdentity()
	return header{
		MinVersion: a.GetFinalizedVersion(), MaxVersion: wire.PeerProtocolVersion,
		ClusterID: own.Cluster.ID, Epoch: own.Epoch, DirectoryID: own.DirectoryID, Node: a.config.Self,
	}
}

// observePeer checks that a peer is compatible, and learns its address and any later catalog epoch.
func (a *Agent) observePeer(peer header, isRaftGoroutine bool) error {
	own := a.buildHeader()
	switch _, err := wire.NegotiateVersion(own.MinVersion, peer.MinVersion, peer.MaxVersion); {
	case err != nil:
		return fmt.Errorf("%w: %q speaks protocol versions %d to %d, and %q speaks %d to %d; upgrade the older one", errIncompatible,
			peer.Node.Name, peer.MinVersion, peer.MaxVersion, own.Node.Name, own.MinVersion, own.MaxVersion)
	case peer.ClusterID == 0 || own.ClusterID == 0:
		return nil
	case peer.ClusterID != own.ClusterID:
		return fmt.Errorf("%w: %q at %s belongs to cluster %016x, and %q to cluster %016x; check --join or --bootstrap, and --data-dir", errIncompatible,
			peer.Node.Name, peer.Node.Address, peer.ClusterID, own.Node.Name, own.ClusterID)
	}
	if peer.DirectoryID != 0 {
		a.mutex.Lock()
		a.peerAddresses[peer.DirectoryID] = peer.Node.Address
		a.mutex.Unlock()
	}
	switch {
	case peer.Epoch <= own.Epoch:
		return nil
	case isRaftGoroutine:
		// Advancing shuts the Raft node down, which waits for this goroutine.
		a.goroutines.Go(func() { _ = a.advanceEpoch(peer.Epoch) }) // It reports its error through Failed.
		return fmt.Errorf("%w: %q is in the later catalog epoch %d", errNoLeader, peer.Node.Name, peer.Epoch)
	default:
		return a.advanceEpoch(peer.Epoch)
	}
}

// openConnection sends a request, decodes the response into body (unless nil) and returns the
// connection. It takes the current route to address. ctx limits only this exchange.
func (a *Agent) openConnection(ctx context.Context, dial DialFunc, address string, message request, body any) (net.Conn, header, error) {
	target := relayTarget{Address: address, IsRaft: message.Kind == kindRaft}
	conn, sender, err := a.openWhenAdmitted(ctx, dial, a.getRelay(address), target, message, body)
	isReachable := sender.Node.Address == address || errors.Is(err, admission.ErrBusy)
	if !isReachable && !errors.Is(err, context.Canceled) && !message.skipsRouteSearch {
		a.handleRouteFailure(address, 0)
	}
	return conn, sender, err
}

// exchangeRequest sends a request on conn and decodes the response into body (unless nil). It returns
// the header of any response, and closes conn on an error.
func (a *Agent) exchangeRequest(ctx context.Context, conn net.Conn, address string, message request, body any) (_ header, err error) {
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	message.Sender = a.buildHeader()
	var answer response
	if err = writeFrame(conn, message); err == nil {
		err = readFrame(conn, maxMessageBytes, &answer)
	}
	if !stopWatching() {
		err = admission.MarkNoAnswer(ctx.Err())
	}
	if err != nil {
		err = fmt.Errorf("send a %s request to the broker at %s: %w", message.Kind, address, err)
	} else if err = a.observePeer(answer.Sender, message.Kind == kindRaft || message.Relay.IsRaft); err == nil && answer.Error != nil {
		err = answer.Error
	} else if err == nil && body != nil {
		err = json.Unmarshal(answer.Body, body)
	}
	if err != nil {
		conn.Close()
	}
	return answer.Sender, err
}

// call is openConnection for a request that nothing follows.
func (a *Agent) call(ctx context.Context, timeout time.Duration, address string, message request, body any) (header, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, sender, err := a.openConnection(ctx, a.config.DialRPC, address, message, body)
	if err != nil {
		return header{}, err
	}
	conn.Close()
	return sender, nil
}

// update is a Raft log entry, a snapshot or an element of a leaderMessage. One field is set.
type update struct {
	State  *control.State
	Change *control.Change
}

func encodeGob(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decodeGob(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

// applyUpdate returns the state after an encoded update. state is nil before the first one.
func applyUpdate(state *control.State, encoded []byte) (*control.State, error) {
	return new(updateDecoder).applyUpdate(state, encoded)
}

func (d *updateDecoder) applyUpdate(state *control.State, encoded []byte) (*control.State, error) {
	// Decoding can take 0.5 ms, so the broker's event loop gets the processor before and after it.
	runtime.Gosched()
	defer runtime.Gosched()
	var decoded update
	switch err := d.decode(encoded, &decoded); {
	case err != nil:
		return nil, fmt.Errorf("decode a catalog update: %w", err)
	case decoded.State != nil:
		return decoded.State, nil
	case decoded.Change == nil || state == nil:
		return nil, errors.New("catalog update has no state and does not follow one")
	}
	return state.Apply(decoded.Change)
}

// leaderMessage answers each nodeMessage, and is also sent whenever it has something new.
type leaderMessage struct {
	// Updates are encoded once and shared by all sessions.
	Updates [][]byte
	// PollNumber, when it increases, asks for a report that is built after this message has arrived.
	PollNumber uint64
	// Bans is set for a gateway whose list differs, and replaces that list.
	Bans *control.BanList
	// RetentionPolicy is set for a gateway, in the first message of a session and after each change.
	RetentionPolicy *wire.RetentionPolicy
	// History is set for an observer whose copy is outdated.
	History *control.History
	// ProjectedMemoryBytes is that field of the broker's control.NodeStatus, or 0 while it is unknown.
	ProjectedMemoryBytes int64
}

// nodeMessage is a node's heartbeat. A broker's also holds the difference from its previous report in
// the session, which is empty in steady state.
type nodeMessage struct {
	PollNumber uint64
	// VoterDigest identifies the configuration in the broker's Raft log.
	VoterDigest uint64
	// SavedVersion is that of the state whose summary the broker has last saved.
	SavedVersion uint64
	// BanVersion is that of the bans that the node enforces. It is 0 before wire.Version7.
	BanVersion uint64
	// Report.Replicas has only the new and changed replicas.
	Report        assignment.Report
	RemovedShards []wire.ShardID
	// HasSameHeardBrokers stands for the previous Report.HeardBrokers.
	HasSameHeardBrokers bool
	// NodeReport is set if it differs from the session's previous one.
	NodeReport *control.NodeReport
	// History is an observer's copy, in the first message of a session. A leader that has just restarted has none.
	History *control.History
}

// messageStream carries a session's messages. One goroutine may send while another receives.
type messageStream struct {
	conn    net.Conn
	timeout time.Duration
	writer  *bufio.Writer
	limiter *io.LimitedReader
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// gatewayHeartbeatInterval is long because a gateway's session only puts it on the list of nodes.
const gatewayHeartbeatInterval = 3 * time.Second

func newMessageStream(conn net.Conn, isBroker bool) *messageStream {
	s := &messageStream{conn: conn, timeout: control.SilenceTimeout, writer: bufio.NewWriter(conn)}
	s.limiter = &io.LimitedReader{R: s}
	if !isBroker {
		s.timeout += gatewayHeartbeatInterval
	}
	s.encoder, s.decoder = gob.NewEncoder(s.writer), gob.NewDecoder(s.limiter)
	return s
}

// send has no timeout of its own: when receive times out, its caller closes the connection.
func (s *messageStream) send(message any) error {
	admission.WaitForTimeSlice()
	if err := s.encoder.Encode(message); err != nil {
		return err
	}
	return s.writer.Flush()
}

func (s *messageStream) receive(message any) error {
	s.limiter.N = maxMessageBytes
	return s.decoder.Decode(message)
}

// Read feeds the decoder. It times out on a silence and not on a whole message, because a congested network can take
// longer for the first table or report, which each new session would send again.
func (s *messageStream) Read(buffer []byte) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return admission.TimeSlicedReader{Reader: s.conn}.Read(buffer)
}
