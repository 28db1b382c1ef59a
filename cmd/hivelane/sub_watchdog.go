package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watchdogScript reads a process group's ID, and kills that group if its input ends before a second line. On Linux it
// also kills the leader's descendants in other groups, such as those of timeout(1). It finds those whose parent has exited by their
// descriptor $1, the marker, which is the other end of its pipe 5. It omits daemons, which have another session.
// That search visits every process, so it waits until all watchdogs have closed descriptor 4.
// Meanwhile a subshell keeps the sharedSockets, from descriptor 6, open while any process has the marker, and then ends the search.
// The second line "kill" has the same effect at once.
// The script lists descendants before it signals their ancestor, since the kernel hangs up an orphaned group that has a stopped process.
const watchdogScript = `
list_targets() {
	echo "-$1 $1"
	for path in /proc/"$1"/task/*/children; do
		children=
		read -r children <"$path"
		for child in $children; do list_targets "$child"; done
	done
}
print_session() {
	read -r fields <"$1/stat" && set -- ${fields##*) } && echo "$4"
}
list_orphans() {
	for process in /proc/[0-9]*; do
		[ "$process/fd/$1" -ef /proc/$$/fd/5 ] &&
			[ "$(print_session "$process")" = "$(print_session /proc/$$)" ] && list_targets "${process#/proc/}"
	done
}
if ! { read -r group && read -r action; }; then
	[ -n "$group" ] && kill -s KILL -- $(list_targets "$group")
	{ exec 4>&-; read -r _ <&5; kill -s KILL -- -$$; } &
	exec 6>&- 7>&- 8>&- 9>&- 4>&-
	read -r _ <&3
	kill -s KILL -- $(list_orphans "$1") -$$
elif [ "$action" = kill ]; then
	kill -s KILL -- $(list_targets "$group")
	kill -s KILL -- $(list_orphans "$1")
fi`

// minMarkerDescriptor is above the descriptors that scripts redirect.
const minMarkerDescriptor = 100

var errCommandTimedOut = errors.New("the command has timed out")

// markerMutex keeps the processes of one command from inheriting the marker of a concurrent one.
var markerMutex sync.Mutex

// barrierPipe has the descriptors 3 and 4 of all watchdogs. markerMutex guards it.
var barrierPipe []*os.File

// openMarker returns the ends of a new pipe. Its first call opens barrierPipe.
func openMarker() (reader *os.File, marker int, err error) {
	if barrierPipe == nil {
		reader, writer, err := os.Pipe()
		if err != nil {
			return nil, 0, err
		}
		barrierPipe = []*os.File{reader, writer}
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, 0, err
	}
	defer writer.Close()
	if marker, err = unix.FcntlInt(writer.Fd(), unix.F_DUPFD_CLOEXEC, minMarkerDescriptor); err != nil {
		// The limit of open files may be lower. A POSIX shell redirects only single digits.
		marker, err = unix.FcntlInt(writer.Fd(), unix.F_DUPFD_CLOEXEC, 10)
	}
	if err != nil {
		reader.Close()
	}
	return reader, marker, err
}

// runWithWatchdog runs process, a shell that must lead a process group, and has that group killed if this process dies meanwhile.
// The command would otherwise handle its batch beside the next consumer. Pdeathsig would reach only its shell, and only on Linux.
// It is also killed after timeout, unless that is 0, and the error is then errCommandTimedOut.
func runWithWatchdog(process *exec.Cmd, sockets *sharedSockets, timeout time.Duration) error {
	markerMutex.Lock()
	markerReader, marker, err := openMarker()
	if err != nil {
		markerMutex.Unlock()
		return fmt.Errorf("open a descriptor for the command's watchdog: %w", err)
	}
	closeMarker := sync.OnceFunc(func() {
		_, _ = markerReader.Close(), unix.Close(marker)
		markerMutex.Unlock()
	})
	defer closeMarker()
	watchdog := exec.Command(process.Path, "-c", watchdogScript, "watchdog", strconv.Itoa(marker))
	// Bash would take TMOUT as the timeout of read. The script uses only builtins.
	watchdog.Env, watchdog.ExtraFiles = []string{}, []*os.File{barrierPipe[0], barrierPipe[1], markerReader}
	// A signal to this process's group must not reach the watchdog.
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = sockets.startProcess(watchdog)
	}
	if err != nil {
		return fmt.Errorf("start the command's watchdog: %w", err)
	}
	// A watchdog that has ended early does not change the command's result.
	defer func() {
		// The first line replaces the ID of a command that has not started.
		fmt.Fprint(input, "\n\n")
		_ = input.Close()
		_ = watchdog.Wait()
	}()
	if _, err := unix.FcntlInt(uintptr(marker), unix.F_SETFD, 0); err != nil {
		return fmt.Errorf("make descriptor %d inheritable: %w", marker, err)
	}
	if err := process.Start(); err != nil {
		return err
	}
	fmt.Fprintln(input, process.Process.Pid)
	closeMarker()
	if timeout == 0 {
		return process.Wait()
	}
	killTimer := time.AfterFunc(timeout, func() { fmt.Fprintln(input, "kill") })
	err = process.Wait()
	if hasFired := !killTimer.Stop(); hasFired && err != nil {
		return errCommandTimedOut
	}
	return err
}
