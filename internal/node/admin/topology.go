package admin

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// relayPath is for peers. It answers a POST of relayRequest with one nodeAnswer per address.
	relayPath = "/v1/relay"
	// maxDirectCallCount is the number of nodes up to which each gets its own request. Above it each host gets one,
	// since the network limits a machine's packets long before its bytes.
	maxDirectCallCount = 32
	// idleTimeout keeps the connections to other nodes from one periodic call to the next. It is below the servers' own.
	idleTimeout = 90 * time.Second
	// timeoutStep is the most that one pause of this process takes from a timeout.
	timeoutStep = 100 * time.Millisecond
	// relayTimeout is the time for the hop to a relaying node, which sends its response's header at once.
	relayTimeout = 5 * timeoutStep
)

var (
	errNoAnswer    = errors.New("no answer")
	errRelaySilent = errors.New("the relaying node does not answer")
)

// Topology calls the other nodes of the cluster.
type Topology struct {
	getStatus func(ctx context.Context) (*control.Status, error)
	client    *http.Client
	// GetClusterID returns this node's, or 0 until it has joined. It may be nil.
	GetClusterID func() uint64
	// failedAddresses has the nodes whose last call failed. They are not asked to relay.
	failedAddresses sync.Map
}

// NewTopology returns a Topology. getStatus lists the nodes, in a status that nobody modifies. dialNode connects
// to the handler of NewPeerHandler on the node with a peer address.
func NewTopology(
	getStatus func(context.Context) (*control.Status, error), dialNode func(ctx context.Context, address string) (net.Conn, error),
) *Topology {
	return &Topology{getStatus: getStatus, client: &http.Client{Transport: &http.Transport{
		IdleConnTimeout: idleTimeout,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			// The Transport does not end a dial with its request.
			ctx, cancel := context.WithTimeout(ctx, clientsTimeout)
			defer cancel()
			return dialNode(ctx, address)
		},
	}}}
}

// withRunningTimeout is context.WithTimeout for the time in which this process runs. After a pause, an ordinary
// timeout would blame the nodes whose answers wait in the sockets. A timeout of 0 is unlimited.
func withRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for elapsed := time.Duration(0); timeout == 0 || elapsed < timeout; elapsed += timeoutStep {
			select {
			case <-ctx.Done():
				return
			case <-time.After(timeoutStep):
			}
		}
		cancel(fmt.Errorf("timed out after %s", timeout))
	}()
	return ctx, func() { cancel(nil) }
}

// nodeCall is a POST to a node's peer handler.
type nodeCall struct {
	Path    string          `json:"path"`
	Body    json.RawMessage `json:"body"`
	Timeout time.Duration   `json:"timeout"`
	// Encoding is that of Body and of the answer. A relayRequest has the encoding of its call.
	Encoding encoding `json:"-"`
}

func newNodeCall(path string, request any, timeout time.Duration) nodeCall {
	return jsonEncoding.newCall(path, request, timeout)
}

// nodeAnswer has either Body or Error.
type nodeAnswer struct {
	Body  json.RawMessage `json:"body,omitempty"`
	Error string          `json:"error,omitempty"`
	// IsRefused means that no process listens at the node's address. A relay of the previous release never sets it.
	IsRefused bool `json:"is_refused,omitempty"`
	// Encoding is that of the call.
	Encoding encoding `json:"-"`
}

func (a nodeAnswer) decode(response any) error {
	if a.Error != "" {
		return fmt.Errorf("%w: %s", errNoAnswer, a.Error)
	}
	return a.Encoding.decode(bytes.NewReader(a.Body), response)
}

func (t *Topology) callNode(ctx context.Context, node peer, call nodeCall) nodeAnswer {
	ctx, cancel := withRunningTimeout(ctx, call.Timeout)
	defer cancel()
	body, err := t.postCall(ctx, node, call)
	if err != nil {
		return nodeAnswer{Error: err.Error(), IsRefused: errors.Is(err, syscall.ECONNREFUSED)}
	}
	return nodeAnswer{Body: body, Encoding: call.Encoding}
}

// postCall returns the body of the answer, which is valid JSON unless call has another encoding.
func (t *Topology) postCall(ctx context.Context, node peer, call nodeCall) (json.RawMessage, error) {
	url := "http://" + node.address + call.Path
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(call.Body))
	if err != nil {
		return nil, err
	}
	t.setRecipient(request.Header, node.name)
	if call.Encoding != jsonEncoding {
		request.Header.Set("Content-Type", string(call.Encoding))
	}
	response, err := t.client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	// The connection is reused only after the end of the body has been read.
	encoded, err := io.ReadAll(response.Body)
	if err != nil || call.Encoding != jsonEncoding {
		return encoded, err
	}
	var body json.RawMessage
	err = jsonEncoding.decode(bytes.NewReader(encoded), &body)
	return body, err
}

// callPeers calls each peer directly, and returns the answers in the same order.
func (t *Topology) callPeers(ctx context.Context, peers []peer, call nodeCall) []nodeAnswer {
	answers := make([]nodeAnswer, len(peers))
	var calls sync.WaitGroup
	for index, node := range peers {
		calls.Go(func() { answers[index] = t.callNode(ctx, node, call) })
	}
	calls.Wait()
	return answers
}

// callNodes returns the answers in the order of nodes. A node may get call twice.
func (t *Topology) callNodes(ctx context.Context, nodes []control.NodeStatus, call nodeCall) []nodeAnswer {
	return t.callHosts(ctx, nodes, func([]string) nodeCall { return call })
}

// callHosts is callNodes with one call per host, which buildCall returns for the addresses of its nodes.
func (t *Topology) callHosts(
	ctx context.Context, nodes []control.NodeStatus, buildCall func(addresses []string) nodeCall,
) []nodeAnswer {
	indexesByHost := map[string][]int{}
	for index, node := range nodes {
		key := node.Machine + " " + getHostPart(node.Address)
		indexesByHost[key] = append(indexesByHost[key], index)
	}
	callHost := t.callPeers
	if len(nodes) > maxDirectCallCount {
		callHost = t.callThroughRelay
	}
	answers := make([]nodeAnswer, len(nodes))
	var calls sync.WaitGroup
	for _, indexes := range indexesByHost {
		var peers []peer
		var addresses []string
		for _, index := range indexes {
			peers, addresses = append(peers, getPeer(&nodes[index])), append(addresses, nodes[index].Address)
		}
		call := buildCall(addresses)
		calls.Go(func() {
			for position, answer := range callHost(ctx, peers, call) {
				answers[indexes[position]] = answer
				if answer.Error == "" {
					t.failedAddresses.Delete(addresses[position])
				} else {
					t.failedAddresses.Store(addresses[position], true)
				}
			}
		})
	}
	calls.Wait()
	return answers
}

func (t *Topology) hasFailed(address string) bool {
	_, found := t.failedAddresses.Load(address)
	return found
}

func getHostPart(address string) string {
	host, _, _ := net.SplitHostPort(address) // A malformed address fails when it is dialed.
	return host
}

// callThroughRelay is callPeers for the nodes of one host, with one request if the relaying node answers.
func (t *Topology) callThroughRelay(ctx context.Context, peers []peer, call nodeCall) []nodeAnswer {
	relayIndex := slices.IndexFunc(peers, func(node peer) bool { return !t.hasFailed(node.address) })
	if len(peers) == 1 || relayIndex < 0 {
		return t.callPeers(ctx, peers, call)
	}
	request := relayRequest{Call: call}
	for _, node := range peers {
		request.Addresses, request.Names = append(request.Addresses, node.address), append(request.Names, node.name)
	}
	answers, err := t.callRelay(ctx, peers[relayIndex], request)
	if err == nil && len(answers) == len(peers) {
		return answers
	}
	if errors.Is(err, errRelaySilent) {
		// A paused node must delay the caller no longer for being the relaying one.
		call.Timeout = max(call.Timeout-relayTimeout, call.Timeout/2)
	}
	return t.callPeers(ctx, peers, call)
}

// callRelay returns errRelaySilent if relay has not begun its response after relayTimeout.
func (t *Topology) callRelay(ctx context.Context, relay peer, request relayRequest) (answers []nodeAnswer, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	headerContext, stopHeaderTimer := withRunningTimeout(ctx, relayTimeout)
	defer stopHeaderTimer()
	keepCall := context.AfterFunc(headerContext, func() { cancel(errRelaySilent) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { keepCall() }})
	call := request.Call.Encoding.newCall(relayPath, request, request.Call.Timeout+relayTimeout)
	err = t.callNode(ctx, relay, call).decode(&answers)
	return answers, cmp.Or(context.Cause(ctx), err)
}

// relayRequest asks a node to call nodes of its own host.
type relayRequest struct {
	Call      nodeCall `json:"call"`
	Addresses []string `json:"addresses"`
	// Names are those of the nodes at Addresses. The previous release sends none.
	Names []string `json:"names,omitempty"`
}

// newRelayHandler dials only ports on the host of ownAddress.
func (t *Topology) newRelayHandler(ownAddress string) http.HandlerFunc {
	return func(response http.ResponseWriter, httpRequest *http.Request) {
		var request relayRequest
		encoding := getPeerEncoding(httpRequest)
		err := encoding.decode(http.MaxBytesReader(response, httpRequest.Body, 2*maxRequestBytes), &request)
		isForeign := func(address string) bool {
			return getHostPart(address) != getHostPart(ownAddress) || strings.ContainsAny(address, "@/")
		}
		if err != nil || !strings.HasPrefix(request.Call.Path, "/") || slices.ContainsFunc(request.Addresses, isForeign) {
			http.Error(response, "expected a call for the addresses of this host", http.StatusBadRequest)
			return
		}
		// The answers are alike, so they usually fit into one packet. The Transport decompresses them.
		response.Header().Set("Content-Encoding", "gzip")
		_ = http.NewResponseController(response).Flush() // See relayTimeout. Without the header, the caller calls directly.
		peers := make([]peer, len(request.Addresses))
		for index, address := range request.Addresses {
			if peers[index].address = address; index < len(request.Names) {
				peers[index].name = request.Names[index]
			}
		}
		answers := t.callPeers(httpRequest.Context(), peers, request.Call)
		compressor := gzip.NewWriter(response)
		defer compressor.Close()
		_ = encoding.encode(compressor, answers) // An error here means that the caller has gone.
	}
}

func selectNodes(status *control.Status, isSelected func(control.NodeStatus) bool) []control.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool { return !isSelected(node) })
}

// collectAnswers calls the selected nodes. It returns the responses, and the names of the nodes without one.
func collectAnswers[Response any](
	ctx context.Context, topology *Topology, status *control.Status, isSelected func(control.NodeStatus) bool, call nodeCall,
) (responses []Response, unansweredNames []string) {
	nodes := selectNodes(status, isSelected)
	for index, answer := range topology.callNodes(ctx, nodes, call) {
		var response Response
		if answer.decode(&response) == nil {
			responses = append(responses, response)
		} else {
			unansweredNames = append(unansweredNames, nodes[index].Name)
		}
	}
	return responses, unansweredNames
}

// callGateways is collectAnswers for the running nodes that serve clients.
func callGateways[Response any](ctx context.Context, topology *Topology, path string, request any) (responses []Response, unansweredNames []string, err error) {
	status, err := topology.getStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	servesClients := func(node control.NodeStatus) bool {
		return node.HasRole(wire.RoleIngress) || node.HasRole(wire.RoleEgress)
	}
	call := newNodeCall(path, request, clientsTimeout)
	var unlistedResponses []Response
	var unlistedNames []string
	var search sync.WaitGroup
	search.Go(func() {
		unlisted := &control.Status{Nodes: topology.listUnlistedGateways(ctx, status)}
		unlistedResponses, unlistedNames = collectAnswers[Response](ctx, topology, unlisted, servesClients, call)
	})
	nodes := selectNodes(status, servesClients)
	for index, answer := range topology.callNodes(ctx, nodes, call) {
		// A silent node may only be paused or cut off, and keep its connections.
		isDead := !nodes[index].Reachable && (answer.IsRefused || nodes[index].State == control.NodeLost)
		var response Response
		if answer.decode(&response) == nil {
			responses = append(responses, response)
		} else if !isDead {
			unansweredNames = append(unansweredNames, nodes[index].Name)
		}
	}
	search.Wait()
	return append(responses, unlistedResponses...), append(unansweredNames, unlistedNames...), nil
}

// mayLead leaves out a dead machine, which refuses no connection, and so would delay every call for as long as it is listed.
func (t *Topology) mayLead(node control.NodeStatus) bool {
	return node.HasRole(wire.RoleBroker) && (node.Reachable || !t.hasFailed(node.Address))
}

// callBrokers returns the responses of the brokers that answered.
func callBrokers[Response any](ctx context.Context, topology *Topology, path string, request any) (responses []Response, shardCount int, err error) {
	status, err := topology.getStatus(ctx)
	if err != nil {
		return nil, 0, err
	}
	responses, _ = collectAnswers[Response](ctx, topology, status, topology.mayLead, newNodeCall(path, request, storageCallTimeout))
	return responses, status.ShardCount, nil
}
