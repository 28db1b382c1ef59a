package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// FaultKinds lists the faults that a FaultSchedule can draw, besides devcluster.HostFaultKinds on hosts.
var FaultKinds = []devcluster.FaultKind{
	devcluster.FaultKill, devcluster.FaultPause, devcluster.FaultPartition, devcluster.FaultDropInbound, devcluster.FaultDropOutbound,
	devcluster.FaultDelay, devcluster.FaultCapInbound, devcluster.FaultCapOutbound,
}

const (
	// maxFaultDuration exceeds the pause limit, so that a failover that waits for the node's return fails.
	maxFaultDuration = 4 * time.Second
	maxFaultInterval = 2 * time.Second
	repairTimeout    = 2 * time.Minute
	statusInterval   = 100 * time.Millisecond
	// A slowdown lasts minSlowdownDuration longer than other faults, in which a delay rises and queues fill.
	minSlowdownDuration = 4 * time.Second
	minDelay, maxDelay  = 600 * time.Millisecond, 3 * time.Second
	// A cap is drawn in whole Mbit/s.
	minCapMegabits, maxCapMegabits = 1, 4
	// MaxOutage is the longest fault with the recovery from it.
	MaxOutage = minSlowdownDuration + maxFaultDuration + 2*time.Second
)

// SetServers directs the clients at a local cluster.
func (c *Config) SetServers(cluster *devcluster.Cluster) {
	c.PublishServers, c.SubscribeServers = cluster.GetClientAddresses(devcluster.RoleIngress), cluster.GetClientAddresses(devcluster.RoleEgress)
	for _, node := range cluster.Nodes {
		if node.HasRole(devcluster.RoleIngress) && node.HasRole(devcluster.RoleEgress) {
			c.MQTTServers = append(c.MQTTServers, node.MQTTAddress)
		}
	}
}

// Fault is one disturbance of some nodes at the same time.
type Fault struct {
	devcluster.Fault
	Nodes    []*devcluster.Node
	Duration time.Duration
}

func (f *Fault) String() string {
	names := make([]string, len(f.Nodes))
	for index, node := range f.Nodes {
		names[index] = node.Name
	}
	return fmt.Sprintf("%s %s for %s", f.Fault, strings.Join(names, ", "), f.Duration)
}

// InjectFault applies fault, undoes it after its duration, and waits until the cluster has all its
// replicas again, so that the next fault again leaves at most f of a group failed.
func (r *Run) InjectFault(ctx context.Context, cluster *devcluster.Cluster, fault Fault) error {
	return r.holdFault(ctx, cluster, fault, func() error { return Sleep(ctx, fault.Duration) })
}

// holdFault is InjectFault for a fault that lasts until waitForEnd returns.
func (r *Run) holdFault(ctx context.Context, cluster *devcluster.Cluster, fault Fault, waitForEnd func() error) error {
	r.MarkFault(fault.String())
	r.isRestarting.Store(fault.Kind == devcluster.FaultRestart)
	defer r.isRestarting.Store(false)
	var ends []func() error
	// Each node fails by itself, so a partition also separates the nodes from each other.
	for _, node := range fault.Nodes {
		end, err := fault.Start(ctx, node)
		if err != nil {
			return err
		}
		ends = append(ends, end)
	}
	if err := waitForEnd(); err != nil {
		return err
	}
	for _, end := range ends {
		if err := end(); err != nil {
			return err
		}
	}
	return WaitUntilRepaired(ctx, cluster)
}

// WaitUntilRepaired waits until every node is ready and every shard has all its replicas.
func WaitUntilRepaired(ctx context.Context, cluster *devcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	err := cluster.WaitUntilReady(ctx)
	for err == nil {
		var status control.Status
		if callAdmin(ctx, cluster.Nodes[0], catalog.StatusPath, &status) == nil && status.Healthy {
			return nil
		}
		if err = Sleep(ctx, statusInterval); err != nil {
			err = fmt.Errorf("%w; problems: %q", err, status.Problems)
		}
	}
	return fmt.Errorf("wait up to %s for the repair: %w", repairTimeout, err)
}

func callAdmin(ctx context.Context, node *devcluster.Node, path string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.AdminAddress+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}

// FaultSchedule draws faults that the promises cover: up to ToleratedCount brokers and one gateway at a time,
// or one slow broker. A host counts as one broker.
type FaultSchedule struct {
	Kinds []devcluster.FaultKind
	// ToleratedCount is f.
	ToleratedCount int
	Seed           uint64
	Duration       time.Duration
	// OnFault, if set, is called after each fault's repair.
	OnFault func(fault Fault)
}

// InjectRandomFaults returns when schedule.Duration has passed and the last fault is repaired.
func (r *Run) InjectRandomFaults(ctx context.Context, cluster *devcluster.Cluster, schedule FaultSchedule) error {
	random := rand.New(rand.NewPCG(schedule.Seed, ^uint64(0)))
	brokers := cluster.FindNodes(devcluster.RoleBroker)
	gateways := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node.HasRole(devcluster.RoleBroker) })
	for endTime := time.Now().Add(schedule.Duration); ; {
		if err := Sleep(ctx, time.Duration(random.Int64N(int64(maxFaultInterval)))); err != nil || time.Now().After(endTime) {
			return err
		}
		fault := Fault{
			Fault:    devcluster.Fault{Kind: schedule.Kinds[random.IntN(len(schedule.Kinds))]},
			Duration: time.Duration(random.Int64N(int64(maxFaultDuration))).Round(10 * time.Millisecond),
		}
		// Of 6 faults, 4 hit only brokers, 1 only a gateway and 1 both.
		choice := random.IntN(6)
		if choice > 0 && schedule.ToleratedCount > 0 {
			for _, index := range random.Perm(len(brokers))[:1+random.IntN(schedule.ToleratedCount)] {
				fault.Nodes = append(fault.Nodes, brokers[index])
			}
		}
		if choice < 2 && len(gateways) > 1 {
			fault.Nodes = append(fault.Nodes, gateways[random.IntN(len(gateways))])
		}
		if len(fault.Nodes) == 0 {
			continue
		}
		if fault.Kind.NeedsHost() {
			fault.NodeIndex = random.IntN(fault.Nodes[0].CoreCount)
		}
		if fault.Kind.IsSlowdown() {
			if !fault.Nodes[0].HasRole(devcluster.RoleBroker) {
				continue
			}
			fault.drawSlowdown(random)
		}
		if err := r.InjectFault(ctx, cluster, fault); err != nil {
			return fmt.Errorf("%s: %w", &fault, err)
		}
		if schedule.OnFault != nil {
			schedule.OnFault(fault)
		}
	}
}

// drawSlowdown keeps the first node and draws how slow it is.
func (f *Fault) drawSlowdown(random *rand.Rand) {
	f.Nodes = f.Nodes[:1]
	f.Duration += minSlowdownDuration
	f.Delay = (minDelay + time.Duration(random.Int64N(int64(maxDelay-minDelay)))).Round(100 * time.Millisecond)
	f.BitsPerSecond = (minCapMegabits + random.IntN(maxCapMegabits-minCapMegabits+1)) * 1e6
}
