package main

import (
	"fmt"
	"os/exec"
	"syscall"
)

// watchdogScript reads a process group's ID, and kills that group if its input ends before a second line. On Linux it
// also kills the leader's descendants in other groups, such as those of timeout(1).
// It lists them before any signal, since the kernel hangs up an orphaned group that has a stopped process.
const watchdogScript = `
list_targets() {
	echo "-$1 $1"
	for path in /proc/"$1"/task/*/children; do
		children=
		read -r children <"$path"
		for child in $children; do list_targets "$child"; done
	done
}
read -r group && { read -r _ || kill -s KILL -- $(list_targets "$group"); }`

// runWithWatchdog runs process, a shell that must lead a process group, and has that group killed if this process dies meanwhile.
// The command would otherwise handle its batch beside the next consumer. Pdeathsig would reach only its shell, and only on Linux.
func runWithWatchdog(process *exec.Cmd) error {
	watchdog := exec.Command(process.Path, "-c", watchdogScript)
	// Bash would take TMOUT as the timeout of read. The script uses only builtins.
	watchdog.Env = []string{}
	// A signal to this process's group must not reach the watchdog.
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return fmt.Errorf("start the command's watchdog: %w", err)
	}
	// A watchdog that has ended early does not change the command's result.
	defer func() {
		_ = input.Close()
		_ = watchdog.Wait()
	}()
	if err := process.Start(); err != nil {
		return err
	}
	fmt.Fprintln(input, process.Process.Pid)
	defer fmt.Fprintln(input)
	return process.Wait()
}
