package main

import (
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestDrainWaitsForTheCatalogVote(t *testing.T) {
	status := &control.Status{Catalog: control.CatalogStatus{Available: true, Voters: []string{"a"}}, Nodes: []control.NodeStatus{{Name: "a"}, {Name: "b"}}}
	for name, expectedDrained := range map[string]bool{"a": false, "b": true} {
		if condition := describeUndrained(status, []string{name}); (condition == "") != expectedDrained {
			t.Errorf("describeUndrained(%s) = %q, expected drained = %t", name, condition, expectedDrained)
		}
	}
}
