package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"

	"github.com/hivelane/hivelane/internal/base/textfile"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	layoutFileName      = "host.json"
	layoutFormatVersion = 1
)

// layout is what a host with brokers remembers. Without it, a start with fewer CPUs would leave brokers
// out, and one with another host name would replace them all.
type layout struct {
	FormatVersion int           `json:"format_version"`
	NodeCount     int           `json:"node_count"`
	Brokers       []savedBroker `json:"brokers"`

	// adoptedMachine is where the brokers that this start adopts ran last. It is not --machine if their volume has moved.
	adoptedMachine string
}

type savedBroker struct {
	Name string `json:"name"`
	// DataDirectory is relative to the host's if it is inside that, so that the whole can move.
	DataDirectory string `json:"data_directory"`
}

// planNodes sets Nodes from the settings, the saved layout and the data directories to adopt.
func (c *Config) planNodes() error {
	roles := c.Node.Roles
	var saved layout
	if roles.Has(wire.RoleBroker) {
		var err error
		if saved, err = c.loadLayout(); err != nil {
			return err
		}
	}
	nodeCount := cmp.Or(c.CoreCount, max(cmp.Or(saved.NodeCount, countUsableCPUs()), len(saved.Brokers)))
	brokerCount, brokerRoles, otherRoles := 0, roles, roles&^wire.RoleBroker
	switch {
	case c.BrokerCoreCount >= nodeCount:
		return fmt.Errorf("--broker-cores=%d leaves none of the %d cores for gateways", c.BrokerCoreCount, nodeCount)
	case c.BrokerCoreCount > 0:
		brokerCount, brokerRoles = c.BrokerCoreCount, wire.RoleBroker
	case roles.Has(wire.RoleBroker):
		brokerCount = nodeCount
	}
	brokers, err := c.selectBrokers(saved.Brokers, brokerCount)
	if err != nil {
		return err
	}

	c.Nodes = nil
	for _, broker := range brokers {
		c.Nodes = append(c.Nodes, NodePlan{Name: broker.Name, Roles: brokerRoles, DataDirectory: c.resolvePath(broker.DataDirectory)})
	}
	for number := len(c.Nodes); len(c.Nodes) < nodeCount; number++ {
		plan := NodePlan{Name: c.Node.Name + "-" + strconv.Itoa(number), Roles: otherRoles}
		if len(c.Nodes) < brokerCount {
			plan.Roles, plan.DataDirectory = brokerRoles, GetNodeDirectory(c.Node.DataDirectory, number)
		}
		if !c.isTaken(plan) {
			c.Nodes = append(c.Nodes, plan)
		}
	}
	return nil
}

// GetNodeDirectory returns the data directory of a broker that a host has created, as opposed to adopted.
func GetNodeDirectory(hostDirectory string, number int) string {
	return filepath.Join(hostDirectory, "node-"+strconv.Itoa(number))
}

// isTaken reports whether plan's name or directory belongs to another node.
func (c *Config) isTaken(plan NodePlan) bool {
	if slices.ContainsFunc(c.Nodes, func(other NodePlan) bool {
		return other.Name == plan.Name || plan.DataDirectory != "" && other.DataDirectory == plan.DataDirectory
	}) {
		return true
	}
	if plan.DataDirectory == "" {
		return false
	}
	owner, err := catalog.InspectDataDirectory(plan.DataDirectory)
	return err == nil && owner.Name != plan.Name
}

// selectBrokers returns at most count of brokers. It leaves out only those that are drained or have no data.
func (c *Config) selectBrokers(brokers []savedBroker, count int) ([]savedBroker, error) {
	kept := slices.Clone(brokers)
	for index, broker := range slices.Backward(brokers) {
		owner, err := catalog.InspectDataDirectory(c.resolvePath(broker.DataDirectory))
		if len(kept) > count && (owner.IsDraining || errors.Is(err, fs.ErrNotExist)) {
			kept = slices.Delete(kept, index, index+1)
		}
	}
	if len(kept) > count {
		return nil, fmt.Errorf("this host has %d brokers that are not drained, but --cores or --broker-cores leaves room for %d: "+
			"restore the value, or first run `hivelane drain` for brokers such as %q; if one cannot run, delete its data directory", len(kept), count, kept[len(kept)-1].Name)
	}
	return kept, nil
}

// loadLayout returns the saved layout with the brokers to adopt. Without a readable layout, those include the
// data directory itself and its subdirectories.
func (c *Config) loadLayout() (saved layout, err error) {
	path := c.resolvePath(layoutFileName)
	var candidates []string
	content, err := textfile.Read(path)
	if err == nil {
		err = decodeLayout(content, &saved)
	}
	if err != nil && saved.FormatVersion <= layoutFormatVersion && !errors.Is(err, fs.ErrNotExist) {
		// The host's replicas stay unavailable until its brokers run, so damage must not keep it down.
		c.layoutError, saved, err = fmt.Errorf("%s: %w", path, err), layout{}, fs.ErrNotExist
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		candidates = []string{"."}
		entries, _ := os.ReadDir(c.Node.DataDirectory) // A directory that is absent holds no broker.
		for _, entry := range entries {
			candidates = append(candidates, entry.Name())
		}
	case err != nil:
		return layout{}, fmt.Errorf("%s: %w; delete it to adopt the brokers in that directory again", path, err)
	}
	for _, candidate := range candidates {
		if owner, err := catalog.InspectDataDirectory(c.resolvePath(candidate)); err == nil {
			if err := c.adoptBroker(&saved, candidate, owner); err != nil {
				return layout{}, err
			}
		}
	}
	for _, directory := range c.AdoptedDirectories {
		owner, err := catalog.InspectDataDirectory(directory)
		if err != nil {
			return layout{}, fmt.Errorf("--adopt %s is not a broker's data directory: %w", directory, err)
		}
		if directory, err = filepath.Abs(directory); err != nil {
			return layout{}, err
		}
		if err := c.adoptBroker(&saved, directory, owner); err != nil {
			return layout{}, err
		}
	}
	// Lanes follow this order, so a lane has the same index on every host.
	slices.SortFunc(saved.Brokers, func(a, b savedBroker) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return saved, nil
}

func decodeLayout(content []byte, saved *layout) error {
	if err := json.Unmarshal(content, saved); err != nil {
		return err
	}
	if saved.FormatVersion != layoutFormatVersion {
		return fmt.Errorf("format_version is %d, but this build supports version %d", saved.FormatVersion, layoutFormatVersion)
	}
	if saved.NodeCount < max(len(saved.Brokers), 1) || saved.NodeCount > hoststate.MaxNodeCount {
		return fmt.Errorf("node_count is %d, expected %d to %d", saved.NodeCount, max(len(saved.Brokers), 1), hoststate.MaxNodeCount)
	}
	return nil
}

func (c *Config) adoptBroker(saved *layout, directory string, owner catalog.DirectoryOwner) error {
	index := slices.IndexFunc(saved.Brokers, func(broker savedBroker) bool { return broker.Name == owner.Name })
	switch {
	case index >= 0 && !isSameDirectory(c.resolvePath(saved.Brokers[index].DataDirectory), c.resolvePath(directory)):
		return fmt.Errorf("the data directories %s and %s both belong to broker %q: move the copy away",
			c.resolvePath(saved.Brokers[index].DataDirectory), c.resolvePath(directory), owner.Name)
	case index >= 0:
		return nil
	case owner.Machine != "" && saved.adoptedMachine != "" && owner.Machine != saved.adoptedMachine:
		// They could have replicas of the same shard.
		return fmt.Errorf("the data directory %s belongs to broker %q of machine %q, and another one to a broker of machine %q",
			c.resolvePath(directory), owner.Name, owner.Machine, saved.adoptedMachine)
	case len(saved.Brokers) == hoststate.MaxNodeCount:
		return fmt.Errorf("there are more than %d brokers to adopt", hoststate.MaxNodeCount)
	}
	saved.adoptedMachine = cmp.Or(saved.adoptedMachine, owner.Machine)
	saved.Brokers = append(saved.Brokers, savedBroker{Name: owner.Name, DataDirectory: directory})
	return nil
}

func isSameDirectory(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}

func (c *Config) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.Node.DataDirectory, path)
}

// saveLayout writes only a change, so that a host with a full or read-only disk still starts.
func (c *Config) saveLayout() error {
	if !c.Node.Roles.Has(wire.RoleBroker) {
		return nil
	}
	current := layout{FormatVersion: layoutFormatVersion, NodeCount: len(c.Nodes)}
	for _, plan := range c.Nodes {
		if plan.DataDirectory == "" {
			continue
		}
		directory := plan.DataDirectory
		if relative, err := filepath.Rel(c.Node.DataDirectory, directory); err == nil && filepath.IsLocal(relative) {
			directory = relative
		}
		current.Brokers = append(current.Brokers, savedBroker{Name: plan.Name, DataDirectory: directory})
	}
	content, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	path := c.resolvePath(layoutFileName)
	if previous, err := os.ReadFile(path); err == nil && slices.Equal(previous, content) {
		return nil
	}
	for _, plan := range c.Nodes {
		if plan.DataDirectory != "" && catalog.IsDataDirectoryInUse(plan.DataDirectory) {
			return fmt.Errorf("broker %q is running with the data directory %s: stop it first", plan.Name, plan.DataDirectory)
		}
	}
	if err = os.MkdirAll(c.Node.DataDirectory, 0o700); err == nil {
		err = renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(c.Node.DataDirectory))
	}
	// The disk that has damaged the layout may take no write. The next start then adopts the brokers again.
	if err != nil && c.layoutError == nil {
		return fmt.Errorf("save the host's nodes in --data-dir: %w", err)
	}
	return nil
}
