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
		{Name: "mq-0", Machine: "mq", AdminAddress: "mq:1", Roles: broker},
		{Name: "mq-1", Machine: "mq", AdminAddress: "mq:1", Roles: broker},
		{Name: "mq-1-0", Machine: "mq-1", AdminAddress: "mq-1:1", Roles: broker},
		{Name: "mq-1-1", Machine: "mq-1", AdminAddress: "mq-1:1", Roles: broker},
		{Name: "mq-0-0", Machine: "f", AdminAddress: "f:1", Roles: broker},
		{Name: "f-0", Machine: "g", AdminAddress: "g:1", Roles: broker},
		{Name: "h", Machine: "h", AdminAddress: "h:1", Roles: broker},
		{Name: "i", Machine: "i", AdminAddress: "i:1", Roles: broker},
		{Name: "second", Machine: "i", AdminAddress: "i:2", Roles: broker},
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
		{"mq", false, "mq-0 mq-1"},
		{"mq-1", false, `the name "mq-1" is ambiguous; write node=mq-1 for mq-1, or machine=mq-1 for mq-1-0, mq-1-1`},
		{"mq-0", false, `the name "mq-0" is ambiguous; write node=mq-0 for mq-0, or host=mq-0 for mq-0-0`},
		{"f", false, `the name "f" is ambiguous; write host=f for f-0, or machine=f for mq-0-0`},
		{"h", false, "h"},
		{"i", false, `the name "i" is ambiguous; write node=i for i, or machine=i for i, second`},
		{"node=mq-1", false, "mq-1"},
		{"host=mq-1", false, "mq-1-0 mq-1-1"},
		{"machine=mq-1", false, "mq-1-0 mq-1-1"},
		{"machine=pod", false, "machine=pod"},
		{"zone=a", false, `"zone=a" has an unknown prefix, expected node=, host= or machine=`},
	} {
		names, err := expandHostNames(status, []string{test.name}, test.selectsBrokers)
		actual := strings.Join(names, " ")
		if err != nil {
			actual = err.Error()
		}
		if actual != test.expected {
			t.Errorf("expandHostNames(%q, %t) = %q, expected %q", test.name, test.selectsBrokers, actual, test.expected)
		}
	}
}

func TestHostWithAFormerBrokerAndADeadGateway(t *testing.T) {
	status := &control.Status{Nodes: []control.NodeStatus{
		{Name: "host-0", Roles: []string{"broker"}},
		{Name: "host-0", Roles: []string{"egress"}, Reachable: true},
		{Name: "host-1", Roles: []string{"egress"}},
		{Name: "host-2", Roles: []string{"egress"}, Reachable: true},
	}}
	if absence := describeAbsentNode(status, []string{"host-0"}); absence != "" {
		t.Errorf("describeAbsentNode() = %q, expected nothing for the running gateway", absence)
	}
	names, err := expandRemovedNames(status, []string{"host"})
	if actual, expected := strings.Join(names, " "), "host-0 host-1"; err != nil || actual != expected {
		t.Errorf("expandRemovedNames() = %q, %v, expected %q", actual, err, expected)
	}
}
