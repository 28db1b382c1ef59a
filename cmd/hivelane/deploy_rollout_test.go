package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/hivelane/hivelane/internal/node"
)

func TestKubernetesLetsABrokerWaitForASafeStop(t *testing.T) {
	var object struct {
		Kind string
		Spec struct {
			Template struct {
				Spec struct {
					GraceSeconds int `yaml:"terminationGracePeriodSeconds"`
					Containers   []struct{ Args []string }
				}
			}
		}
	}
	for decoder := yaml.NewDecoder(strings.NewReader(readFile(t, deployDirectory, "kubernetes/brokers.yaml"))); object.Kind != "StatefulSet"; {
		if err := decoder.Decode(&object); err != nil {
			t.Fatal(err)
		}
	}
	pod, command := object.Spec.Template.Spec, newServeCommand()
	if err := command.ParseFlags(pod.Containers[0].Args); err != nil {
		t.Fatal(err)
	}
	timeout, err := command.Flags().GetDuration("safe-stop-timeout")
	if gracePeriod := time.Duration(pod.GraceSeconds) * time.Second; err != nil || timeout == 0 || gracePeriod <= timeout+node.DefaultShutdownTimeout {
		t.Errorf("the grace period is %s and --safe-stop-timeout %s (%v), expected a timeout that the grace period covers", gracePeriod, timeout, err)
	}
	if !slices.Contains(pod.Containers[0].Args, "--require-zone") {
		t.Error("a broker would start with an empty zone")
	}
}
