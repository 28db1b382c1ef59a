package main

import (
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestHostsRunServe(t *testing.T) {
	if runtime.NumCPU() < 4 {
		t.Skip("three hosts need three server cores, and the generator one more")
	}
	for _, test := range []struct{ fault, expected string }{
		{"action = 'kill'\ntarget = 'broker'\nreplica_of = 'cell'", "-0 at"},
		{"action = 'pause'\ntarget = 'egress'", "-1 at"},
		{"action = 'kill'\ntarget = 'machine'", "kill host-"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			t.Parallel()
			path := writeFile(t, smallWorkload+"[[fault]]\nat_s = 0.5\nduration_s = 0.6\n"+test.fault)
			flags := []string{"--server-cores=3", "--hosts=3", "--brokers=3", "--gateways=3"}
			result := runForReport(t, 0, slices.Concat([]string{"run", path}, listHivelaneFlags(t), flags)...)
			if len(result.Faults) != 1 || !strings.Contains(result.Faults[0], test.expected) {
				t.Errorf("faults = %q, expected one with %q", result.Faults, test.expected)
			}
			if expected := "3 cores as 3 hosts: 3 broker, 3 gateway (hivelane serve)"; result.Servers.Layout != expected {
				t.Errorf("layout = %q, expected %q", result.Servers.Layout, expected)
			}
			// Each host has two nodes, its supervisor and its admin process.
			if len(result.Servers.Nodes) != 12 || result.Servers.Nodes[0].PeakRSSBytes == 0 || result.Servers.Nodes[11].PeakRSSBytes == 0 {
				t.Errorf("nodes = %+v, expected 12 processes with their memory", result.Servers.Nodes)
			}
		})
	}
}
