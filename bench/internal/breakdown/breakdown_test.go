package breakdown

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/bench/internal/report"
)

const originUnixSeconds = 1000

// makeRecording returns samples from t = -20 s to 30 s of a machine with 2 cores. It computes on 20% of them, is in
// the kernel on 10%, runs other programs on 30% and loses 5% to the hypervisor.
func makeRecording(name, role string, isReadyAt func(t float64) bool) *Recording {
	recording := &Recording{Machine: Machine{Name: name, Role: role, CoreCount: 2, CalibrationMilliseconds: 40}}
	for t := -20.0; t <= 30; t++ {
		elapsed := t + 20
		recording.Samples = append(recording.Samples, Sample{
			UnixSeconds: originUnixSeconds + t, IsReady: isReadyAt(t), ConnectionCount: 10 + 1000*min(max(t+10, 0), 4),
			Counters: Counters{
				ownUserTime: 0.4 * elapsed, ownSystemTime: 0.2 * elapsed, busyTime: 1.2 * elapsed,
				stealTime: 0.1 * elapsed, sentPackets: 500 * elapsed,
			},
		})
	}
	return recording
}

func makeRun() (*report.Report, []*Recording) {
	run := &report.Report{DurationSeconds: 20, SetupSeconds: 8, Schedule: report.Schedule{
		OriginUnixSeconds: originUnixSeconds, SetupStartSeconds: -10,
		ServerFaults: []report.ServerFault{{Name: "kill broker", StartSeconds: 5, EndSeconds: 10}},
	}}
	recordings := []*Recording{
		makeRecording("restarted", "server", func(t float64) bool { return t >= -17 && (t < 5 || t >= 13) }),
		makeRecording("unrepaired", "server", func(t float64) bool { return t >= -18 && t < 6 }),
	}
	for index := range 10 {
		name := fmt.Sprint("load", index)
		recordings = append(recordings, makeRecording(name, "load", func(float64) bool { return false }))
		worker := report.Worker{
			Address: name + ":7390", ConnectEndSeconds: -9 + float64(index)/2, MaxLatencies: make([]float64, 20),
		}
		worker.MaxLatencies[5], worker.MaxLatencies[15] = float64(100*(index+1)), 60_000
		run.Workers = append(run.Workers, worker)
	}
	recordings[len(recordings)-1].CalibrationMilliseconds = 80
	return run, recordings
}

func TestTablesHaveEachPhase(t *testing.T) {
	run, recordings := makeRun()
	var output strings.Builder
	if err := WriteTables(&output, run, recordings); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"| Start: servers ready | 2 | 2.0 s | 3.0 s | 3.0 s | restarted:",
		"| Connect: servers | 2 | 4.0 s | 4.0 s | 4.0 s |",
		"| Connect: workers | 10 | 3.0 s | 5.0 s | 5.5 s | load9: calibration ×2.00, packets ×1.00; 5% stolen, 35% waiting |",
		"| kill broker at 5 s: a worker's longest delay | 10 | 0.5 s | 0.9 s | 1.0 s |",
		"| kill broker at 5 s: servers ready after its end | 2 | 3.0 s | over 9.0 s | over 9.0 s | unrepaired:",
		"| Connect: workers | server | 20.0% | 10.0% | 30.0% | 0.0% | 5.0% | 35%; 35% | 500; 500 |",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the tables lack %q:\n%s", expected, &output)
		}
	}
}

func TestWorkerWithoutARecordingIsAnError(t *testing.T) {
	run, recordings := makeRun()
	err := WriteTables(io.Discard, run, recordings[:len(recordings)-1])
	if err == nil || !strings.Contains(err.Error(), "load9") {
		t.Errorf("WriteTables() = %v, expected an error that names load9", err)
	}
}

// readyWatcher cancels a recording at its first ready sample.
type readyWatcher struct {
	bytes.Buffer
	cancel context.CancelFunc
}

func (w *readyWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(`"ready":true`)) {
		w.cancel()
	}
	return w.Buffer.Write(line)
}

func TestRecordingIsReadWithoutItsPartialLastLine(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	output := &readyWatcher{cancel: cancel}
	options := RecordOptions{Name: "a", Role: "server", ReadyURL: server.URL, Client: server.Client()}
	if err := Record(ctx, options, output); err != nil {
		t.Fatal(err)
	}
	output.WriteString(`{"unix_s":1`)
	recording, err := ReadRecording(output)
	if err != nil {
		t.Fatal(err)
	}
	first, last := recording.Samples[0], recording.Samples[len(recording.Samples)-1]
	if first.IsReady || !last.IsReady || last.Counters[busyTime] <= 0 || recording.CalibrationMilliseconds <= 0 {
		t.Errorf("the recording is %+v, expected CPU times and a change to ready", recording)
	}
}
