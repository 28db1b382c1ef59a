package main

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const deployDirectory = "../../deploy"

func readFile(t *testing.T, path ...string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func checkNodeArguments(t *testing.T, arguments []string) {
	t.Helper()
	// This machine has neither the sample's addresses nor its directories, which are checked after the settings.
	if exitCode, _, stderr := executeInProcess(t, append(arguments, "--check-config")...); exitCode == exitUsage {
		t.Errorf("%v: %s", arguments, stderr)
	}
	arguments = append(arguments, "--check-config", "--listen", "127.0.0.1", "--data-dir", t.TempDir(),
		"--credentials", generateNodeCredentials(t))
	if exitCode, _, stderr := executeInProcess(t, arguments...); exitCode != exitSuccess {
		t.Errorf("%v: %s", arguments, stderr)
	}
}

func TestSystemdUnit(t *testing.T) {
	unit := readFile(t, deployDirectory, "systemd/hivelane.service")
	_, commandLine, _ := strings.Cut(unit, "ExecStart=/usr/local/bin/hivelane ")
	commandLine, _, _ = strings.Cut(commandLine, "\n")
	if !strings.Contains(unit, "\nTimeoutStopSec=infinity\n") {
		t.Error("systemd would kill a host that waits for a safe stop")
	}
	t.Setenv("HIVELANE_MACHINE", "host")
	for _, instance := range []string{"host", "gateway"} {
		specifiers := strings.NewReplacer("/etc/hivelane/host", deployDirectory+"/systemd/"+instance, "%S", t.TempDir())
		checkNodeArguments(t, strings.Fields(specifiers.Replace(commandLine)))
	}

	if _, err := exec.LookPath("systemd-analyze"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	path := filepath.Join(t.TempDir(), "hivelane.service")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(unit, "/usr/local/bin/hivelane", "/bin/true")), 0o644); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput(); err != nil || strings.Contains(string(output), "hivelane.service") {
		t.Errorf("systemd-analyze verify: %v\n%s", err, output)
	}
}

func TestKubernetesArguments(t *testing.T) {
	type container struct {
		Args []string
		Env  []struct{ Name string }
	}
	for _, name := range []string{"brokers.yaml", "gateways.yaml"} {
		t.Run(name, func(t *testing.T) {
			var containers []container
			for decoder := yaml.NewDecoder(strings.NewReader(readFile(t, deployDirectory, "kubernetes", name))); ; {
				var object struct {
					Spec struct {
						Template struct {
							Spec struct{ Containers []container }
						}
					}
				}
				if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
					break
				} else if err != nil {
					t.Fatal(err)
				}
				containers = append(containers, object.Spec.Template.Spec.Containers...)
			}
			if len(containers) != 1 {
				t.Fatalf("found %d containers, expected 1", len(containers))
			}
			commandLine := strings.Join(containers[0].Args, " ")
			for _, variable := range containers[0].Env {
				t.Setenv(variable.Name, "pod-0")
				commandLine = strings.ReplaceAll(commandLine, "$("+variable.Name+")", "pod-0")
			}
			checkNodeArguments(t, strings.Fields(commandLine))
		})
	}
}

func TestEveryNodeFlagIsDocumented(t *testing.T) {
	reference := readFile(t, "../../docs/configuration.md")
	for _, command := range []*cobra.Command{newServeCommand(), newNodeCommand(), newDevCommand()} {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if !flag.Hidden && !strings.Contains(reference, "`--"+flag.Name+"`") {
				t.Errorf("docs/configuration.md lacks --%s of hivelane %s", flag.Name, command.Name())
			}
		})
	}
}
