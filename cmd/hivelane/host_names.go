package main

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// findHostNodes returns the nodes of the host with the given --name or --machine, or nothing.
func findHostNodes(status *control.Status, name string) []control.NodeStatus {
	selectNodes := func(isSelected func(control.NodeStatus) bool) []control.NodeStatus {
		return slices.DeleteFunc(slices.Clone(status.Nodes), func(node control.NodeStatus) bool { return !isSelected(node) })
	}
	hasName := func(node control.NodeStatus) bool { return node.Name == name }
	isNodeName := slices.ContainsFunc(status.Nodes, hasName)
	if onMachine := selectNodes(func(node control.NodeStatus) bool { return node.Machine == name }); len(onMachine) > 0 && !isNodeName {
		return onMachine
	}
	numbered := selectNodes(func(node control.NodeStatus) bool {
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
	siblings := selectNodes(isSibling)
	if isNodeName && !slices.ContainsFunc(siblings, hasName) {
		return nil
	}
	return siblings
}

// expandHostNames replaces each host's name with those of its nodes. With selectsBrokers, it leaves out the
// other nodes of a host that has brokers.
func expandHostNames(status *control.Status, names []string, selectsBrokers bool) (expanded []string) {
	isBroker := func(node control.NodeStatus) bool { return slices.Contains(node.Roles, "broker") }
	for _, name := range names {
		nodes := findHostNodes(status, name)
		if len(nodes) == 0 {
			expanded = append(expanded, name)
		}
		hasBroker := slices.ContainsFunc(nodes, isBroker)
		for _, node := range nodes {
			if isBroker(node) || !selectsBrokers || !hasBroker {
				expanded = append(expanded, node.Name)
			}
		}
	}
	return expanded
}

// resolveHostNames is expandHostNames with the current status.
func resolveHostNames(ctx context.Context, admin *adminFlags, names []string, selectsBrokers bool) ([]string, error) {
	status, err := fetchStatus(ctx, admin)
	if err != nil {
		return nil, err
	}
	return expandHostNames(status, names, selectsBrokers), nil
}
