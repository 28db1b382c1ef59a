package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// nameMeaning is the nodes that a name stands for as one kind of name. KIND=NAME selects it, and no name contains "=".
type nameMeaning struct {
	kind  string
	nodes []control.NodeStatus
}

func selectNodes(status *control.Status, isSelected func(control.NodeStatus) bool) []control.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool { return !isSelected(node) })
}

// findHostNodes returns the nodes of the host with the given --name, or nothing.
func findHostNodes(status *control.Status, name string) []control.NodeStatus {
	numbered := selectNodes(status, func(node control.NodeStatus) bool {
		suffix, hasPrefix := strings.CutPrefix(node.Name, name+"-")
		_, err := strconv.ParseUint(suffix, 10, 16)
		return hasPrefix && err == nil
	})
	// The nodes of one `hivelane serve` share their admin port, also those that it has adopted.
	isSibling := func(node control.NodeStatus) bool {
		return node.Machine == numbered[0].Machine && node.AdminAddress == numbered[0].AdminAddress
	}
	// Nodes such as broker-0 and broker-1 that run separately are no host named broker.
	if len(numbered) == 0 || slices.ContainsFunc(numbered, func(node control.NodeStatus) bool { return !isSibling(node) }) {
		return nil
	}
	siblings := selectNodes(status, isSibling)
	// A host with one node numbers it 0.
	if len(siblings) == 1 && siblings[0].Name != name+"-0" {
		return nil
	}
	return siblings
}

func (m nameMeaning) includes(other nameMeaning) bool {
	return !slices.ContainsFunc(other.nodes, func(node control.NodeStatus) bool {
		return !slices.ContainsFunc(m.nodes, func(own control.NodeStatus) bool { return own.Name == node.Name })
	})
}

// findNamedNodes returns the nodes that argument stands for, or nothing. It fails if that is ambiguous.
func findNamedNodes(status *control.Status, argument string) ([]control.NodeStatus, error) {
	kind, name, hasKind := strings.Cut(argument, "=")
	if !hasKind {
		name = argument
	}
	node := nameMeaning{"node", selectNodes(status, func(node control.NodeStatus) bool { return node.Name == name })}
	host := nameMeaning{"host", findHostNodes(status, name)}
	machine := nameMeaning{"machine", selectNodes(status, func(node control.NodeStatus) bool { return node.Machine == name })}
	if hasKind {
		for _, meaning := range []nameMeaning{node, host, machine} {
			if meaning.kind == kind {
				return meaning.nodes, nil
			}
		}
		return nil, newUsageError("%q has an unknown prefix, expected node=, host= or machine=", argument)
	}
	// A host is named after its machine by default, and a broker that it has adopted can have its name.
	if host.includes(node) || machine.includes(node) && node.includes(machine) {
		node.nodes = nil
	}
	if machine.includes(host) {
		host.nodes = nil
	}
	meanings := slices.DeleteFunc([]nameMeaning{node, host, machine}, func(meaning nameMeaning) bool { return len(meaning.nodes) == 0 })
	switch len(meanings) {
	case 0:
		return nil, nil
	case 1:
		return meanings[0].nodes, nil
	}
	var choices []string
	for _, meaning := range meanings {
		choices = append(choices, fmt.Sprintf("%s=%s for %s", meaning.kind, name, strings.Join(listNodeNames(meaning.nodes), ", ")))
	}
	return nil, newUsageError("the name %q is ambiguous; write %s", name, strings.Join(choices, ", or "))
}

func listNodeNames(nodes []control.NodeStatus) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// expandHostNames replaces each host's name with those of its nodes. With selectsBrokers, it leaves out the
// other nodes of a host that has brokers.
func expandHostNames(status *control.Status, names []string, selectsBrokers bool) (expanded []string, err error) {
	isGateway := func(node control.NodeStatus) bool { return !node.HasRole(wire.RoleBroker) }
	for _, name := range names {
		nodes, err := findNamedNodes(status, name)
		if err != nil {
			return nil, err
		}
		if len(nodes) == 0 {
			expanded = append(expanded, name)
		}
		if brokers := slices.DeleteFunc(slices.Clone(nodes), isGateway); selectsBrokers && len(brokers) > 0 {
			nodes = brokers
		}
		expanded = append(expanded, listNodeNames(nodes)...)
	}
	return expanded, nil
}

func expandBrokerNames(status *control.Status, names []string) ([]string, error) {
	return expandHostNames(status, names, true)
}

// expandRemovedNames is expandBrokerNames with the hosts' dead gateways.
func expandRemovedNames(status *control.Status, names []string) ([]string, error) {
	expanded, brokerError := expandBrokerNames(status, names)
	allNames, err := expandHostNames(status, names, false)
	for _, node := range status.Nodes {
		if !node.Reachable && slices.Contains(allNames, node.Name) && !slices.Contains(expanded, node.Name) {
			expanded = append(expanded, node.Name)
		}
	}
	return expanded, cmp.Or(brokerError, err)
}

// resolveHostNames is expandHostNames with the current status.
func resolveHostNames(ctx context.Context, admin *adminFlags, names []string) ([]string, error) {
	status, err := fetchStatus(ctx, admin)
	if err != nil {
		return nil, err
	}
	return expandHostNames(status, names, false)
}
