package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/hivelane/hivelane/internal/wire"
)

// podSpecification has the fields of a manifest that decide how long a pod may take to stop.
type podSpecification struct {
	GraceSeconds int `yaml:"terminationGracePeriodSeconds"`
	Containers   []struct {
		Args      []string
		Lifecycle struct {
			PreStop struct{ Sleep struct{ Seconds int } } `yaml:"preStop"`
		}
	}
}

func readPodSpecification(t *testing.T, name, kind string) podSpecification {
	var object struct {
		Kind string
		Spec struct {
			Template struct{ Spec podSpecification }
		}
	}
	for decoder := yaml.NewDecoder(strings.NewReader(readFile(t, deployDirectory, name))); object.Kind != kind; {
		if err := decoder.Decode(&object); err != nil {
			t.Fatal(err)
		}
	}
	return object.Spec.Template.Spec
}

// getDurationFlag returns the value that the pod's arguments or the default give a flag of `hivelane serve`.
func (p podSpecification) getDurationFlag(t *testing.T, name string) time.Duration {
	command := newServeCommand()
	if err := command.ParseFlags(p.Containers[0].Args); err != nil {
		t.Fatal(err)
	}
	value, err := command.Flags().GetDuration(name)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestKubernetesLetsABrokerWaitForASafeStop(t *testing.T) {
	pod := readPodSpecification(t, "kubernetes/brokers.yaml", "StatefulSet")
	timeout, gracePeriod := pod.getDurationFlag(t, "safe-stop-timeout"), time.Duration(pod.GraceSeconds)*time.Second
	if timeout == 0 || gracePeriod <= timeout+pod.getDurationFlag(t, "shutdown-timeout") {
		t.Errorf("the grace period is %s and --safe-stop-timeout %s, expected a timeout that the grace period covers",
			gracePeriod, timeout)
	}
	if !slices.Contains(pod.Containers[0].Args, "--require-zone") {
		t.Error("a broker would start with an empty zone")
	}
}

func TestDefaultDrainOutlastsAPermittedCall(t *testing.T) {
	// An MQTT member's call may last for its Keep Alive, and this is the default of Paho, MQTT.js and Mosquitto.
	const commonKeepAlive = time.Minute
	// A gateway can take seconds to reach the member among its clients, and releases its shards in the last second.
	const margin = 10 * time.Second
	pod := readPodSpecification(t, "kubernetes/gateways.yaml", "Deployment")
	timeout := pod.getDurationFlag(t, "shutdown-timeout")
	if expected := max(wire.DefaultGroupTimeout, commonKeepAlive) + margin; timeout < expected {
		t.Errorf("--shutdown-timeout is %s, expected at least %s", timeout, expected)
	}
	drainPeriod := time.Duration(pod.GraceSeconds-pod.Containers[0].Lifecycle.PreStop.Sleep.Seconds) * time.Second
	if drainPeriod <= timeout {
		t.Errorf("Kubernetes kills a gateway %s after its SIGTERM, expected more than %s", drainPeriod, timeout)
	}
}
