package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/devcluster"
)

// FaultKind is a way to disturb the nodes of a local cluster.
type FaultKind string

// The fault kinds. The partitions need devcluster.Options.PeerProxy.
const (
	FaultKill      FaultKind = "kill"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	// FaultDropInbound and FaultDropOutbound are one-way partitions.
	FaultDropInbound  FaultKind = "drop-inbound"
	FaultDropOutbound FaultKind = "drop-outbound"
)

// FaultKinds lists every FaultKind.
var FaultKinds = []FaultKind{FaultKill, FaultPause, FaultPartition, FaultDropInbound, FaultDropOutbound}

// NeedsProxy reports whether the fault is a partition.
func (k FaultKind) NeedsProxy() bool { return k != FaultKill && k != FaultPause }

const (
	// maxFaultDuration exceeds the pause limit, so that a failover that waits for the node's return fails.
	maxFaultDuration = 4 * time.Second
	maxFaultInterval = 2 * time.Second
	repairTimeout    = 2 * time.Minute
	statusInterval   = 100 * time.Millisecond
	// MaxOutage is the longest fault with the recovery from it.
	MaxOutage = maxFaultDuration + 2*time.Second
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
	Kind     FaultKind
	Nodes    []*devcluster.Node
	Duration time.Duration
}

func (f *Fault) String() string {
	names := make([]string, len(f.Nodes))
	for index, node := range f.Nodes {
		names[index] = node.Name
	}
	return fmt.Sprintf("%s %s for %s", f.Kind, strings.Join(names, ", "), f.Duration)
}

// InjectFault applies fault, undoes it after its duration, and waits until the cluster has all its
// replicas again, so that the next fault again leaves at most f of a group failed.
func (r *Run) InjectFault(ctx context.Context, cluster *devcluster.Cluster, fault Fault) error {
	r.MarkFault(fault.String())
	var err error
	for _, node := range fault.Nodes {
		err = errors.Join(err, startFault(cluster, fault.Kind, node))
	}
	if err = errors.Join(err, Sleep(ctx, fault.Duration)); err != nil {
		return err
	}
	for _, node := range fault.Nodes {
		err = errors.Join(err, endFault(cluster, fault.Kind, node))
	}
	if err != nil {
		return err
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

func startFault(cluster *devcluster.Cluster, kind FaultKind, node *devcluster.Node) error {
	switch kind {
	case FaultKill:
		return node.Kill()
	case FaultPause:
		return node.Pause()
	case FaultPartition, FaultDropInbound, FaultDropOutbound:
		for _, other := range cluster.Nodes {
			if other != node && kind != FaultDropInbound {
				cluster.BlockTraffic(node, other)
			}
			if other != node && kind != FaultDropOutbound {
				cluster.BlockTraffic(other, node)
			}
		}
	}
	return nil
}

func endFault(cluster *devcluster.Cluster, kind FaultKind, node *devcluster.Node) error {
	switch kind {
	case FaultKill:
		return node.Start()
	case FaultPause:
		return node.Resume()
	case FaultPartition, FaultDropInbound, FaultDropOutbound:
		cluster.Heal()
	}
	return nil
}

// FaultSchedule draws faults that the promises cover: up to ToleratedCount brokers and one gateway at a time.
type FaultSchedule struct {
	Kinds []FaultKind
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
			Kind:     schedule.Kinds[random.IntN(len(schedule.Kinds))],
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
		if err := r.InjectFault(ctx, cluster, fault); err != nil {
			return fmt.Errorf("%s: %w", &fault, err)
		}
		if schedule.OnFault != nil {
			schedule.OnFault(fault)
		}
	}
}
