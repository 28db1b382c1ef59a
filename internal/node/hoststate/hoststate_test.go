package hoststate

import "testing"

func TestIsNodeStopping(t *testing.T) {
	for _, test := range []struct {
		name     string
		edit     func(*Table)
		expected bool
	}{
		{"a sibling needs no wait", func(table *Table) { table.Nodes[1].StopVerdict.Store(StopWaitUnneeded) }, false},
		{"a sibling has set the claim", func(table *Table) { table.Nodes[1].StopVerdict.Store(StopClaimed) }, true},
		{"a sibling was admitted", func(table *Table) { table.Nodes[1].StopVerdict.Store(StopAdmitted) }, true},
		{"the supervisor has set the claim", func(table *Table) { table.HasStopClaim.Store(true) }, true},
		{"the host stops", func(table *Table) { table.IsStopping.Store(true) }, true},
		{"the watchdog asks to kill the node", func(table *Table) { table.Nodes[0].KillRequestTick.Store(7) }, true},
		{"the watchdog asks to kill a sibling", func(table *Table) { table.Nodes[1].KillRequestTick.Store(7) }, false},
	} {
		table := new(Table)
		table.AddNode("host-0")
		table.AddNode("host-1")
		test.edit(table)
		if actual := table.IsNodeStopping(0); actual != test.expected {
			t.Errorf("%s: IsNodeStopping(0) = %t, expected %t", test.name, actual, test.expected)
		}
	}
}
