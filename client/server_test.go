package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

// mockCluster serves one topic log through in-memory connections, so that tests can run on the
// virtual time of testing/synctest. It ignores topic names.
type mockCluster struct {
	// mutex guards the cluster and its servers.
	mutex     sync.Mutex
	servers   map[string]*mockServer
	contents  [][]byte
	sequences map[uint64]uint64
	// dropsResults accepts publishes without an answer. refusal, unless 0, refuses them.
	dropsResults bool
	refusal      wire.Status
	// tokens lists those of the hellos and the refreshes.
	tokens                           []string
	subscribeCount, groupResultCount int
	// saveCount counts the saves of checkpoints, none of which is answered.
	saveCount int
	// filterGap, unless 0, is the reason of a gap that follows the messages of each filter.
	filterGap wire.GapReason
}

type mockServer struct {
	roles     wire.Roles
	clusterID uint64
	// A paused server accepts connections and answers nothing.
	isPaused, isDown bool
	helloFailure     wire.Status
	sessions         map[*mockSession]bool
}

type mockSession struct {
	conn    net.Conn
	output  chan []byte
	cursors map[uint32]uint64
}

const (
	mockEpoch      = 7
	mockShardCount = 8
	// expiredToken is the only token that the servers refuse.
	expiredToken = "expired"
)

func newMockCluster(addresses ...string) *mockCluster {
	m := &mockCluster{servers: make(map[string]*mockServer), sequences: make(map[uint64]uint64)}
	for _, address := range addresses {
		m.servers[address] = &mockServer{roles: wire.RoleIngress | wire.RoleEgress, clusterID: 1, sessions: make(map[*mockSession]bool)}
	}
	return m
}

func (m *mockCluster) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *mockCluster) tryConnect(t *testing.T, options ...client.Option) (*client.Conn, error) {
	var addresses []string
	for address := range m.servers {
		addresses = append(addresses, address)
	}
	return client.Connect(t.Context(), addresses, append(options, client.WithDialer(m.dial))...)
}

func (m *mockCluster) connect(t *testing.T, options ...client.Option) *client.Conn {
	conn, err := m.tryConnect(t, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// listActiveServers returns the servers that have a session. The caller holds mutex.
func (m *mockCluster) listActiveServers() (active []*mockServer) {
	for _, server := range m.servers {
		if len(server.sessions) > 0 {
			active = append(active, server)
		}
	}
	return active
}

func (s *mockServer) kill() {
	s.isDown = true
	for session := range s.sessions {
		session.conn.Close()
	}
}

func (m *mockCluster) dial(_ context.Context, address string) (net.Conn, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	server := m.servers[address]
	if server.isDown {
		return nil, errors.New("connection refused")
	}
	clientEnd, serverEnd := net.Pipe()
	session := &mockSession{conn: serverEnd, output: make(chan []byte, 1<<15), cursors: make(map[uint32]uint64)}
	server.sessions[session] = true
	go func() {
		for frame := range session.output {
			_, _ = serverEnd.Write(frame)
		}
	}()
	go m.serve(server, session)
	return clientEnd, nil
}

func (m *mockCluster) serve(server *mockServer, session *mockSession) {
	defer m.update(func() {
		delete(server.sessions, session)
		close(session.output)
	})
	var data []byte
	for buffer := make([]byte, 4096); ; {
		frameType, body, frameBytes, _ := wire.SplitFrame(data, wire.MaxClientBodyBytes)
		if frameBytes > 0 {
			m.update(func() { m.handleFrame(server, session, frameType, body) })
			data = data[frameBytes:]
			continue
		}
		readBytes, err := session.conn.Read(buffer)
		if err != nil {
			return
		}
		data = append(data, buffer[:readBytes]...)
	}
}

func (s *mockSession) send(frame interface{ Append([]byte) []byte }) { s.output <- frame.Append(nil) }

func mustDecode(frame interface{ Decode([]byte) error }, body []byte) {
	if err := frame.Decode(body); err != nil {
		panic(err)
	}
}

func (m *mockCluster) handleFrame(server *mockServer, session *mockSession, frameType wire.Type, body []byte) {
	if server.isPaused {
		return
	}
	switch frameType {
	case wire.TypeHello:
		var hello wire.Hello
		mustDecode(&hello, body)
		if m.tokens = append(m.tokens, hello.Token); server.helloFailure != 0 {
			session.send(&wire.Failure{Status: server.helloFailure})
		} else if hello.Token == expiredToken {
			session.send(&wire.Failure{Status: wire.StatusForbidden})
		} else {
			session.send(&wire.Welcome{Roles: server.roles, ClusterID: server.clusterID, ShardCount: mockShardCount})
		}
	case wire.TypeRefreshToken:
		var refresh wire.RefreshToken
		mustDecode(&refresh, body)
		if m.tokens = append(m.tokens, refresh.Token); refresh.Token == expiredToken {
			session.send(&wire.Failure{Status: wire.StatusForbidden})
		}
	case wire.TypePing:
		session.send(&wire.Pong{})
	case wire.TypePublish:
		m.handlePublish(server, session, body)
	case wire.TypeSubscribe:
		var subscribe wire.Subscribe
		mustDecode(&subscribe, body)
		m.subscribeCount++
		cursor := wire.Position{Epoch: mockEpoch, Sequence: uint64(len(m.contents))}
		if subscribe.Start == wire.StartAfter {
			cursor = subscribe.After
		}
		session.send(&wire.Subscribed{ID: subscribe.ID, Cursor: cursor})
		if cursor.Epoch != mockEpoch {
			cursor = wire.Position{Epoch: mockEpoch}
			session.send(&wire.Gap{ID: subscribe.ID, Reason: wire.GapExpired, Cursor: cursor})
		}
		session.cursors[subscribe.ID] = cursor.Sequence
	case wire.TypeSubscribeFilter:
		if wire.IsJoinGroup(body) {
			m.handleJoinGroup(session, body)
		} else {
			m.handleSubscribeFilter(session, body)
		}
	case wire.TypeSaveCheckpoint:
		m.saveCount++
	case wire.TypeGroupResult:
		m.groupResultCount++
	case wire.TypeUnsubscribe:
		var unsubscribe wire.Unsubscribe
		mustDecode(&unsubscribe, body)
		delete(session.cursors, unsubscribe.ID)
	}
	m.deliverMessages()
}

// handleSubscribeFilter sends the stored messages, as those of shard 0, and no later ones.
func (m *mockCluster) handleSubscribeFilter(session *mockSession, body []byte) {
	var subscribe wire.SubscribeFilter
	mustDecode(&subscribe, body)
	confirmation := wire.FilterProgress{ID: subscribe.ID, Kind: wire.ProgressConfirmation}
	for shard := range wire.ShardID(mockShardCount) {
		confirmation.Spans = confirmation.Spans.Add(wire.Span{Shard: shard, Generation: 1})
	}
	session.send(&confirmation)
	for index, content := range m.contents {
		offset := uint64(index)
		session.send(&wire.FilterMessage{
			ID: subscribe.ID, Span: wire.Span{Generation: 1, StartOffset: offset, EndOffset: offset + 1},
			Position: wire.Position{Epoch: mockEpoch, Sequence: offset + 1}, Topic: []byte("job"), Content: content,
		})
	}
	if m.filterGap != 0 {
		spans := wire.Spans(nil).Add(wire.Span{Generation: 2})
		session.send(&wire.FilterProgress{ID: subscribe.ID, Kind: wire.ProgressGap, Gap: m.filterGap, Spans: spans})
	}
}

func (m *mockCluster) handlePublish(server *mockServer, session *mockSession, body []byte) {
	var publish wire.Publish
	mustDecode(&publish, body)
	result := wire.PublishResult{Counter: publish.Counter, Attempt: publish.Attempt, Status: m.refusal}
	if !server.roles.Has(wire.RoleIngress) {
		result.Status = wire.StatusWrongRole
	}
	if result.Status == wire.StatusAcknowledged && m.sequences[publish.Counter] == 0 {
		m.contents = append(m.contents, (&wire.Content{Headers: publish.Headers, Payload: publish.Payload}).Append(nil))
		m.sequences[publish.Counter] = uint64(len(m.contents))
	}
	if result.Position = (wire.Position{Epoch: mockEpoch, Sequence: m.sequences[publish.Counter]}); !m.dropsResults {
		session.send(&result)
	}
}

func (m *mockCluster) deliverMessages() {
	for _, server := range m.servers {
		for session := range server.sessions {
			for id, cursor := range session.cursors {
				for ; cursor < uint64(len(m.contents)) && !server.isPaused && server.roles.Has(wire.RoleEgress); cursor++ {
					session.send(&wire.Message{ID: id, Sequence: cursor + 1, Content: m.contents[cursor]})
				}
				session.cursors[id] = cursor
			}
		}
	}
}
