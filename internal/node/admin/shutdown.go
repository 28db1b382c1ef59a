package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// ShutdownPath answers a ShutdownRequest with a ShutdownReport once every node has been told to exit.
	ShutdownPath = "/v1/shutdown"

	shutdownCallTimeout  = 3 * time.Second
	shutdownPollInterval = 200 * time.Millisecond
	// saveStallTimeout is the time without progress after which the shutdown waits for no further copy.
	saveStallTimeout = 30 * time.Second
	// silenceTimeout is the time without an answer after which the shutdown takes a node for dead.
	silenceTimeout = 5 * time.Second
)

// ShutdownStep is what a node does for a shutdown. Each can be repeated.
type ShutdownStep string

// The steps, in order. The catalog starts the brokers' saves after ShutdownDrain.
const (
	// ShutdownCheck measures the node's disk, and changes nothing.
	ShutdownCheck ShutdownStep = "check"
	// ShutdownDrain disconnects the node's clients, unless it has done so.
	ShutdownDrain ShutdownStep = "drain"
	ShutdownExit  ShutdownStep = "exit"
)

// ShutdownRequest is an operator's request.
type ShutdownRequest struct {
	// DryRun only checks the cluster.
	DryRun bool `json:"dry_run,omitempty"`
	// Force accepts that brokers will refuse every publish after the start.
	Force bool `json:"force,omitempty"`
}

// Validate accepts every request.
func (ShutdownRequest) Validate() error { return nil }

// ShutdownStepRequest is that of one node to another.
type ShutdownStepRequest struct {
	Step ShutdownStep `json:"step"`
}

// Validate checks the step.
func (r ShutdownStepRequest) Validate() error {
	if !slices.Contains([]ShutdownStep{ShutdownCheck, ShutdownDrain, ShutdownExit}, r.Step) {
		return fmt.Errorf("step is %q, expected %s, %s or %s", r.Step, ShutdownCheck, ShutdownDrain, ShutdownExit)
	}
	return nil
}

// NodeShutdown is one node's progress.
type NodeShutdown struct {
	Name      string      `json:"name"`
	ID        wire.NodeID `json:"id,omitempty"`
	IsDrained bool        `json:"drained"`
	// StartedNodes is the result of catalog.Agent.AnnounceShutdown.
	StartedNodes []wire.NodeInfo `json:"started_nodes,omitempty"`
	// The other fields are a broker's. Most are those of broker.ShutdownProgress.
	IsBroker     bool           `json:"broker,omitempty"`
	IsSaveOff    bool           `json:"save_off,omitempty"`
	HasStarted   bool           `json:"started,omitempty"`
	SavedShards  []wire.ShardID `json:"saved_shards,omitempty"`
	PendingCount int            `json:"pending_count,omitempty"`
	SaveError    string         `json:"save_error,omitempty"`
	NeededBytes  int64          `json:"needed_bytes,omitempty"`
	// ShutdownCheck sets these. Brokers with the same FileSystem share its FreeBytes.
	FileSystem string `json:"file_system,omitempty"`
	FreeBytes  int64  `json:"free_bytes,omitempty"`
	// IsDiskSlow is the result of catalog.Agent.IsDiskSlow.
	IsDiskSlow bool `json:"disk_slow,omitempty"`
	// StartPercent is the part of its memory limit that the broker will use after the start. IsFullAfterStart is set if
	// it will then refuse every publish.
	StartPercent     int  `json:"start_percent,omitempty"`
	IsFullAfterStart bool `json:"full_after_start,omitempty"`
	// ShutdownExit sets IsSealing until savedir.Directory.Seal has returned, and then SealError if that has failed.
	IsSealing bool   `json:"sealing,omitempty"`
	SealError string `json:"seal_error,omitempty"`
}

func (n *NodeShutdown) isSaved() bool { return !n.IsBroker || (n.HasStarted && n.PendingCount == 0) }

// ExitLinger lets a node answer the call that ends it, and the operator's command if it runs that. It starts
// after savedir.Directory.Seal, and exceeds shutdownPollInterval, so that the command gets the result of that too.
const ExitLinger = 500 * time.Millisecond

// ShutdownReport describes a shutdown, or what one would do.
type ShutdownReport struct {
	NodeCount int `json:"node_count"`
	// NeededBytes is an estimate of what all brokers write.
	NeededBytes int64 `json:"needed_bytes"`
	// StartPercent is the highest NodeShutdown.StartPercent, and FullBrokers have NodeShutdown.IsFullAfterStart.
	StartPercent int      `json:"start_memory_percent"`
	FullBrokers  []string `json:"full_brokers,omitempty"`
	// SaveOffBrokers run with --save off. UnsavedBrokers have not finished their saves, so other brokers have the only
	// copies.
	SaveOffBrokers []string `json:"save_off_brokers,omitempty"`
	UnsavedBrokers []string `json:"unsaved_brokers,omitempty"`
	// UnsealedBrokers have not confirmed the records by which their next start checks its files and its memory limit.
	UnsealedBrokers []string `json:"unsealed_brokers,omitempty"`
	// UnreachableNodes have not been told to exit.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// Shutdown stops the whole cluster, so that its next start loses nothing.
type Shutdown struct {
	Topology *Topology
	// GetStatus is catalog.Agent.GetStatus. That of Topology is cached, so it can contradict `hivelane status`.
	GetStatus func(ctx context.Context) (*control.Status, error)
	// RunStep acts on this node.
	RunStep func(ctx context.Context, request ShutdownStepRequest) (*NodeShutdown, error)
	// Advance is catalog.Agent.AdvanceShutdown.
	Advance func(ctx context.Context, phase control.ShutdownPhase) error
	// exitMutex has a reader for each command that is telling the nodes to exit.
	exitMutex sync.RWMutex
}

// WaitForExitCalls precedes this node's exit, since a command that runs here also awaits the nodes that are silent.
func (s *Shutdown) WaitForExitCalls() {
	s.exitMutex.Lock()
	defer s.exitMutex.Unlock()
}

// AddPeerRoutes serves the other nodes.
func (s *Shutdown) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ShutdownPath, newRequestHandler(s.RunStep))
}

func (s *Shutdown) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ShutdownPath, newRequestHandler(s.shutDownCluster))
}

// clusterShutdown is the progress of one command.
type clusterShutdown struct {
	topology *Topology
	// status lists the nodes of the check, and those that have started since.
	status *control.Status
	report ShutdownReport
	// nodes are the answers to the last call.
	nodes []NodeShutdown
	// answeredAt has the time of each node's last answer. Of the others, only those in addedNames get the next call.
	answeredAt map[string]time.Time
	addedNames []string
	// startedIDs are the processes of NodeShutdown.StartedNodes that have been added.
	startedIDs map[wire.NodeID]bool
}

func (c *clusterShutdown) callNodes(ctx context.Context, step ShutdownStep) (unansweredNames []string) {
	isSelected := func(node control.NodeStatus) bool {
		return step == ShutdownCheck || !c.answeredAt[node.Name].IsZero() || slices.Contains(c.addedNames, node.Name)
	}
	call := newNodeCall(ShutdownPath, ShutdownStepRequest{step}, shutdownCallTimeout)
	c.nodes, unansweredNames = collectAnswers[NodeShutdown](ctx, c.topology, c.status, isSelected, call)
	c.addedNames = nil
	for _, node := range c.nodes {
		c.answeredAt[node.Name] = time.Now()
	}
	return unansweredNames
}

func (c *clusterShutdown) hasAnswered(name string) bool {
	return slices.ContainsFunc(c.nodes, func(node NodeShutdown) bool { return node.Name == name })
}

// pollNodes runs ShutdownDrain. It reports whether a node that may be running is missing from c.nodes.
func (c *clusterShutdown) pollNodes(ctx context.Context) (awaitsAnswer bool) {
	unansweredNames := c.callNodes(ctx, ShutdownDrain)
	for _, node := range c.nodes {
		for _, started := range node.StartedNodes {
			if !c.startedIDs[started.ID] && !c.hasAnswered(started.Name) {
				c.startedIDs[started.ID] = true
				c.addNode(control.NewNodeStatus(started))
			}
		}
	}
	return len(c.addedNames) > 0 || slices.ContainsFunc(unansweredNames, func(name string) bool {
		return time.Since(c.answeredAt[name]) < silenceTimeout
	})
}

func (c *clusterShutdown) addNode(node control.NodeStatus) {
	hasName := func(known control.NodeStatus) bool { return known.Name == node.Name }
	c.status.Nodes = append(slices.DeleteFunc(slices.Clone(c.status.Nodes), hasName), node)
	c.addedNames = append(c.addedNames, node.Name)
}

func (s *Shutdown) shutDownCluster(ctx context.Context, request ShutdownRequest) (*ShutdownReport, error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	c := &clusterShutdown{
		topology: s.Topology, status: status, answeredAt: map[string]time.Time{}, startedIDs: map[wire.NodeID]bool{},
	}
	if err := c.checkCluster(ctx, request.Force); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if request.DryRun {
		return &c.report, nil
	}
	// The drain cannot be undone, so the shutdown goes on even if the operator's command is interrupted.
	ctx = context.WithoutCancel(ctx)
	c.waitForDrain(ctx)
	if err = s.startSaves(ctx); err == nil {
		err = c.waitForSaves(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster serves no client, and its nodes still hold everything; "+
			"remove the cause and repeat the command: %w", err)
	}
	s.addLateNodes(ctx, c)
	s.exitMutex.RLock()
	defer s.exitMutex.RUnlock()
	// Only a broker that misses the call needs the catalog's record.
	_ = s.Advance(ctx, control.ShutdownExiting)
	c.callNodes(ctx, ShutdownExit)
	// A backup may follow the command at once.
	c.waitForSeals(ctx)
	time.Sleep(ExitLinger)
	c.report.NodeCount, c.report.UnreachableNodes = len(c.nodes), nil
	for _, node := range c.status.Nodes {
		if !c.hasAnswered(node.Name) {
			c.report.UnreachableNodes = append(c.report.UnreachableNodes, node.Name)
		}
	}
	return &c.report, nil
}

// waitForSeals repeats ShutdownExit on each broker that is sealing. Each one limits its own wait for the disk.
func (c *clusterShutdown) waitForSeals(ctx context.Context) {
	var calls sync.WaitGroup
	isUnsealed := make([]bool, len(c.nodes))
	// Separate loops keep a silent broker from delaying the poll of another one past its exit.
	for index, node := range c.nodes {
		calls.Go(func() { isUnsealed[index] = !c.waitForSeal(ctx, node) })
	}
	calls.Wait()
	for index, node := range c.nodes {
		if isUnsealed[index] {
			c.report.UnsealedBrokers = append(c.report.UnsealedBrokers, node.Name)
		}
	}
}

func (c *clusterShutdown) waitForSeal(ctx context.Context, node NodeShutdown) (isSealed bool) {
	call := newNodeCall(ShutdownPath, ShutdownStepRequest{ShutdownExit}, shutdownCallTimeout)
	hasName := func(status control.NodeStatus) bool { return status.Name == node.Name }
	for node.IsSealing {
		time.Sleep(shutdownPollInterval)
		answers, _ := collectAnswers[NodeShutdown](ctx, c.topology, c.status, hasName, call)
		if len(answers) == 0 || answers[0].ID != node.ID {
			return false
		}
		node = answers[0]
	}
	return node.SealError == ""
}

// addLateNodes extends the nodes of c by those that the catalog has listed since the check. A gateway serves clients
// before it has a session with the catalog's leader, as after its start or an election, and only a session lists it.
func (s *Shutdown) addLateNodes(ctx context.Context, c *clusterShutdown) {
	ctx, cancel := context.WithTimeout(ctx, shutdownCallTimeout)
	defer cancel()
	latest, err := s.GetStatus(ctx)
	if err != nil {
		return // Everything is saved, so a gateway that keeps running loses nothing.
	}
	for _, node := range latest.Nodes {
		if !slices.ContainsFunc(c.status.Nodes, func(known control.NodeStatus) bool { return known.Name == node.Name }) {
			c.addNode(node)
		}
	}
}

// listBlockingVoters returns the voters with a slow disk, unless the others are a majority. The saves start only after
// a commit of the catalog, which follows the drain.
func (c *clusterShutdown) listBlockingVoters() (slowNames []string) {
	voters, fastCount := c.status.Catalog.Voters, 0
	for _, node := range c.nodes {
		switch {
		case !slices.Contains(voters, node.Name):
		case node.IsDiskSlow:
			slowNames = append(slowNames, node.Name)
		default:
			fastCount++
		}
	}
	if fastCount > len(voters)/2 {
		return nil
	}
	return slowNames
}

func (c *clusterShutdown) checkCluster(ctx context.Context, isForced bool) error {
	unansweredNames := c.callNodes(ctx, ShutdownCheck)
	if len(c.listBlockingVoters()) > 0 {
		// A single slow fsync also occurs on a healthy disk.
		unansweredNames = c.callNodes(ctx, ShutdownCheck)
	}
	c.report.NodeCount, c.report.UnreachableNodes = len(c.nodes), unansweredNames
	var refusals []string
	neededBytes, isRepeated := map[string]int64{}, false
	for _, node := range c.nodes {
		neededBytes[node.FileSystem] += node.NeededBytes
		c.report.NeededBytes += node.NeededBytes
		isRepeated = isRepeated || node.IsDrained || node.HasStarted
		if c.report.StartPercent = max(c.report.StartPercent, node.StartPercent); node.IsFullAfterStart {
			c.report.FullBrokers = append(c.report.FullBrokers, node.Name)
		}
		if node.IsSaveOff {
			c.report.SaveOffBrokers = append(c.report.SaveOffBrokers, node.Name)
		}
	}
	for _, node := range c.nodes {
		if needed := neededBytes[node.FileSystem]; node.SaveError != "" {
			refusals = append(refusals, fmt.Sprintf("%s cannot save (%s)", node.Name, node.SaveError))
		} else if node.NeededBytes > 0 && needed > node.FreeBytes {
			refusals = append(refusals, fmt.Sprintf("the disk of %s needs about %s, and has %s", node.Name,
				humanize.IBytes(uint64(needed)), humanize.IBytes(uint64(max(node.FreeBytes, 0)))))
		}
	}
	isRunning := func(node control.NodeStatus) bool {
		return node.Reachable && slices.Contains(unansweredNames, node.Name)
	}
	switch index := slices.IndexFunc(c.status.Nodes, isRunning); {
	case isRepeated:
	case !c.status.Catalog.Available || c.status.UnavailableShardCount > 0:
		return errors.New("the catalog and every shard must be available; see `hivelane status`")
	case index >= 0:
		return fmt.Errorf("node %s runs, but does not answer", c.status.Nodes[index].Name)
	case len(refusals) > 0:
		return fmt.Errorf("%s; free or repair the disk, or stop that broker first", strings.Join(refusals, "; "))
	case len(c.listBlockingVoters()) > 0:
		return fmt.Errorf("fsync is too slow on %s for the catalog to record the shutdown; "+
			"repair those disks or reduce their load", problem.FormatNames(c.listBlockingVoters()))
	case len(c.report.FullBrokers) > 0 && !isForced:
		return fmt.Errorf("%s would use up to %d%% of --memory-limit after the start, and refuse every publish; "+
			"free memory first (see `hivelane usage`), or add --force and start with a higher limit",
			problem.FormatNames(c.report.FullBrokers), c.report.StartPercent)
	}
	return nil
}

// waitForDrain needs no timeout besides each node's --shutdown-timeout.
func (c *clusterShutdown) waitForDrain(ctx context.Context) {
	for c.pollNodes(ctx) || slices.ContainsFunc(c.nodes, func(node NodeShutdown) bool { return !node.IsDrained }) {
		time.Sleep(shutdownPollInterval)
	}
}

// startSaves outlasts the replacement of the catalog's leader, since the clients are already disconnected. The write
// of the phase can be the first one to reveal that the leader's disk is frozen.
func (s *Shutdown) startSaves(ctx context.Context) error {
	for deadline := time.Now().Add(saveStallTimeout); ; time.Sleep(shutdownPollInterval) {
		err := s.Advance(ctx, control.ShutdownSaving)
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// remainingWork is what a broker has yet to save. Only a new minimum of a field is progress, which bounds the wait.
type remainingWork struct {
	pendingCount int
	neededBytes  int64
}

// process has the name too, since the previous release reports no ID.
type process struct {
	name string
	id   wire.NodeID
}

// waitForSaves waits for every broker that makes progress. It fails unless each shard is then on some disk.
func (c *clusterShutdown) waitForSaves(ctx context.Context) error {
	// A process that starts from now on gets no replica, so it has nothing to save.
	leastWork := map[process]remainingWork{}
	for _, node := range c.nodes {
		leastWork[process{node.Name, node.ID}] = remainingWork{math.MaxInt, math.MaxInt64}
	}
	for progressAt := time.Now(); ; {
		isWaiting := c.pollNodes(ctx)
		var failures []string
		isSaved := make([]bool, c.status.ShardCount)
		c.report.UnsavedBrokers = nil
		for _, node := range c.nodes {
			for _, id := range node.SavedShards {
				isSaved[id] = true
			}
			least, wasRunning := leastWork[process{node.Name, node.ID}]
			if node.isSaved() {
				continue
			}
			c.report.UnsavedBrokers = append(c.report.UnsavedBrokers, node.Name)
			if node.SaveError != "" {
				failures = append(failures, fmt.Sprintf("; %s cannot save (%s)", node.Name, node.SaveError))
			}
			if !wasRunning && !node.HasStarted {
				continue
			}
			isWaiting = isWaiting || node.SaveError == ""
			work := remainingWork{node.PendingCount, node.NeededBytes}
			if wasRunning {
				work = remainingWork{min(least.pendingCount, work.pendingCount), min(least.neededBytes, work.neededBytes)}
			}
			if node.HasStarted && work != least {
				leastWork[process{node.Name, node.ID}], progressAt = work, time.Now()
			}
		}
		unsavedCount := len(slices.DeleteFunc(isSaved, func(isSaved bool) bool { return isSaved }))
		switch isStalled := time.Since(progressAt) > saveStallTimeout; {
		case unsavedCount == 0 && (isStalled || !isWaiting):
			return nil
		case isStalled:
			return fmt.Errorf("%d shards are on no disk after %s without progress%s",
				unsavedCount, saveStallTimeout, strings.Join(failures, ""))
		}
		time.Sleep(shutdownPollInterval)
	}
}
