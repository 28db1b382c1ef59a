package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// node is a name, an address and a data directory, and the latest process that has used them.
type node struct {
	sim  *Simulation
	info wire.NodeInfo
	// directoryID and startCount are all that the data directory holds besides the saved state on disk.
	directoryID, startCount uint64
	disk                    *disk
	process                 *simnet.Process
	// engine is nil while the node is dead.
	engine  *engine.Engine
	session *catalogSession
	// lostCatalogRouteCount counts the active faults of cutCatalogRoutes.
	lostCatalogRouteCount int
	// replicas is the broker's state after its latest iteration.
	replicas []assignment.ReplicaReport
}

// addNode adds a node, and does not start it. Its name is also its address.
func (s *Simulation) addNode(prefix string, roles wire.Roles) *node {
	name := fmt.Sprintf("%s-%d", prefix, len(s.nodes))
	n := &node{sim: s, info: wire.NodeInfo{Name: name, Address: name, Machine: name, Roles: roles}, directoryID: s.random.Uint64()}
	n.disk = s.newDisk()
	s.assignHost(n)
	s.nodes = append(s.nodes, n)
	return n
}

// selectNodes returns the nodes, dead or not, that have one of roles.
func (s *Simulation) selectNodes(roles wire.Roles) (nodes []*node) {
	for _, n := range s.nodes {
		if n.info.Roles.Has(roles) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// findLiveNode returns nil if the incarnation has crashed.
func (s *Simulation) findLiveNode(id wire.NodeID) *node {
	for _, n := range s.nodes {
		if n.info.ID == id && !n.isDead() {
			return n
		}
	}
	return nil
}

func (n *node) isBroker() bool { return n.info.Roles.Has(wire.RoleBroker) }

func (n *node) isDead() bool { return n.engine == nil }

func (n *node) start() {
	n.startProcess()
	n.startEngine()
}

// startProcess starts a node that counts as dead until startEngine. A broker reports to the catalog meanwhile, as it
// does while it reads its states.
func (n *node) startProcess() {
	s := n.sim
	n.info.ID, n.process = wire.NodeID(s.random.Uint64()|1), s.world.StartProcess(n.info.Address)
	n.process.Machine = n
	n.startCount++
	s.logger.Info("start", "node", n.info.Name, "id", n.info.ID)
	if n.isBroker() {
		n.session = &catalogSession{node: n, process: n.process, info: n.info}
	}
}

func (n *node) startEngine() {
	s := n.sim
	var seeds []string
	for _, broker := range s.selectNodes(wire.RoleBroker) {
		if broker != n {
			seeds = append(seeds, broker.info.Address)
		}
	}
	brokerConfig := s.config.Broker
	if brokerConfig.Save.Mode != "" {
		brokerConfig.Save.Disk, n.disk.process = n.disk, n.process
	}
	n.engine = engine.New(engine.Config{
		Self: n.info, Cluster: s.catalog.state.Cluster, Directory: s.catalog.state.BuildDirectory(), Seeds: seeds,
		Clock: &n.process.Clock, Network: n.process, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		Logger: s.newLogger(n.info.Name), TrunkCount: s.config.TrunkCount, Broker: brokerConfig,
		FinalizedVersion: s.catalog.state.GetFinalizedVersion(), ListRetentionRules: s.listMQTTRules,
	})
	n.process.AcceptPeer = n.engine.AcceptPeer
	if n.engine.Gateway != nil {
		n.process.AcceptClient = n.engine.AcceptClient
	}
	if n.engine.MQTT != nil {
		n.process.AcceptMQTT = n.engine.MQTT.Accept
	}
}

// Poll implements stream.Machine. It looks for changes of a broker's groups after each iteration.
func (n *node) Poll() time.Duration {
	if n.isDead() {
		return stream.Never
	}
	deadline := n.engine.Poll()
	if !n.isBroker() {
		return deadline
	}
	previous, replicas := n.replicas, n.engine.Broker.BuildReport().Replicas
	n.replicas = replicas
	if slices.EqualFunc(replicas, previous, control.AreReplicasEquivalent) {
		return deadline
	}
	if n.sim.logOutput != nil {
		for index := range replicas {
			if !slices.ContainsFunc(previous, func(old assignment.ReplicaReport) bool { return control.AreReplicasEquivalent(old, replicas[index]) }) {
				n.sim.writeLogLine(n.info.Name, describeReplica(&replicas[index]))
			}
		}
	}
	n.sim.catalog.oracle.checkReplicas(replicas)
	n.sim.triggerFault(n)
	// A periodic report would almost never show a state that lasts for a millisecond.
	if n.sim.random.IntN(3) == 0 {
		n.sim.catalog.sendReport(n.session)
	}
	return deadline
}

func describeReplica(r *assignment.ReplicaReport) string {
	return fmt.Sprintf("replica shard=%d generation=%d member=%d term=%d leader=%d last=%d/%d voters=%v old_voters=%v target_version=%d in_sync=%v fenced=%t missing_bytes=%d/%d",
		r.Shard, r.Generation, r.Member, r.Term, r.Leader, r.LastTerm, r.LastIndex, r.Voters, r.OldVoters, r.TargetVersion, r.InSync, r.Fenced, r.MissingBytes, r.RetainedBytes)
}

// crash kills the process, or with isSilent powers its machine off.
func (n *node) crash(isSilent bool) {
	if isSilent {
		n.process.PowerOff()
	} else {
		n.process.Kill()
	}
	n.engine, n.replicas = nil, nil
	if n.isBroker() {
		n.sim.catalog.handleCrash(n, isSilent)
	}
}
