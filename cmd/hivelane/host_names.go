package main

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// findHostNodes returns the nodes of the host with the given --machine or --name, or nothing if a node has that name.
func findHostNodes(status *control.Status, name string) []control.NodeStatus {
	var onMachine, withPrefix []control.NodeStatus
	for _, node := range status.Nodes {
		if node.Name == name {
			return nil
		}
		if node.Machine == name {
			onMachine = append(onMachine, node)
		}
		suffix, hasPrefix := strings.CutPrefix(node.Name, name+"-")
		if _, err := strconv.ParseUint(suffix, 10, 16); hasPrefix && err == nil {
			withPrefix = append(withPrefix, node)
		}
	}
	// Nodes such as broker-0 and broker-1 on separate machines are no host named broker.
	isOneHost := !slices.ContainsFunc(withPrefix, func(node control.NodeStatus) bool { return node.Machine != withPrefix[0].Machine })
	if len(onMachine) == 0 && isOneHost {
		return withPrefix
	}
	return onMachine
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
