package main

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestExpandHostNames(t *testing.T) {
	broker, gateway := []string{"broker"}, []string{"ingress", "egress"}
	status := &control.Status{Nodes: []control.NodeStatus{
		{Name: "broker-0", Machine: "a", AdminAddress: "a:1", Roles: broker},
		{Name: "broker-1", Machine: "b", AdminAddress: "b:1", Roles: broker},
		{Name: "pod", Machine: "c", AdminAddress: "c:1", Roles: broker},
		{Name: "pod-1", Machine: "c", AdminAddress: "c:1", Roles: broker},
		{Name: "pod-2", Machine: "c", AdminAddress: "c:1", Roles: gateway},
		{Name: "edge-0", Machine: "c", AdminAddress: "c:2", Roles: gateway},
		{Name: "edge-1", Machine: "c", AdminAddress: "c:2", Roles: gateway},
		{Name: "single", Machine: "d", AdminAddress: "d:1", Roles: broker},
		{Name: "single-1", Machine: "e", AdminAddress: "e:1", Roles: broker},
	}}
	for _, test := range []struct {
		name           string
		selectsBrokers bool
		expected       string
	}{
		{"broker-0", false, "broker-0"},
		{"broker", false, "broker"},
		{"a", false, "broker-0"},
		{"c", false, "pod pod-1 pod-2 edge-0 edge-1"},
		{"c", true, "pod pod-1"},
		{"pod", false, "pod pod-1 pod-2"},
		{"pod-1", false, "pod-1"},
		{"edge", true, "edge-0 edge-1"},
		{"single", true, "single"},
	} {
		if actual := strings.Join(expandHostNames(status, []string{test.name}, test.selectsBrokers), " "); actual != test.expected {
			t.Errorf("expandHostNames(%q, %t) = %q, expected %q", test.name, test.selectsBrokers, actual, test.expected)
		}
	}
}
