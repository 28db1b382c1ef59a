package breakdown

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hivelane/hivelane/bench/internal/histogram"
	"github.com/hivelane/hivelane/bench/internal/host"
)

const (
	sampleInterval = 500 * time.Millisecond
	readyTimeout   = 2 * time.Second
	// ownProgramPrefix matches the server and the benchmark.
	ownProgramPrefix = "hivelane"
	// ticksPerSecond is Linux's USER_HZ.
	ticksPerSecond = 100
)

// RecordOptions describe the machine on which Record runs.
type RecordOptions struct {
	Name, Role string
	// ReadyURL, unless it is empty, is requested with Client before each sample.
	ReadyURL string
	Client   *http.Client
}

// Record writes a recording of this machine to output until ctx ends.
func Record(ctx context.Context, options RecordOptions, output io.Writer) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	calibration, err := host.TimeCalibrationLoop()
	if err != nil {
		return err
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	machine := Machine{options.Name, options.Role, len(stat.CPU), histogram.ConvertToMilliseconds(calibration)}
	if err := encoder.Encode(machine); err != nil {
		return err
	}
	// The probe has its own goroutine, so that a server that hangs delays no sample.
	var isReady atomic.Bool
	var probe sync.WaitGroup
	defer probe.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.ReadyURL != "" {
		probe.Go(func() {
			for host.SleepUntil(ctx, host.ReadClock()+sampleInterval) == nil {
				isReady.Store(requestReadiness(ctx, options.Client, options.ReadyURL))
			}
		})
	}
	for s := (sampler{filesystem: filesystem}); ctx.Err() == nil; {
		sample, err := s.takeSample()
		if err != nil {
			return err
		}
		sample.IsReady = isReady.Load()
		if err := encoder.Encode(sample); err != nil {
			return err
		}
		_ = host.SleepUntil(ctx, host.ReadClock()+sampleInterval) // The loop's condition handles the end of ctx.
	}
	return nil
}

func requestReadiness(ctx context.Context, client *http.Client, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// processKey distinguishes two processes with the same ID.
type processKey struct {
	id        int
	startTime uint64
}

// sampler sums the growth of each process's times, so that the totals survive a killed process.
type sampler struct {
	filesystem             procfs.FS
	processes              map[processKey]procfs.ProcStat
	userTicks, systemTicks uint
	interfaces             procfs.NetDev
	packetCount, byteCount float64
}

func (s *sampler) takeSample() (Sample, error) {
	sample := Sample{UnixSeconds: float64(time.Now().UnixMilli()) / 1e3}
	stat, statErr := s.filesystem.Stat()
	cpu := stat.CPUTotal
	sample.Counters[busyTime] = math.Round((cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ)*100) / 100
	sample.Counters[diskWaitTime], sample.Counters[stealTime] = cpu.Iowait, cpu.Steal
	err := errors.Join(statErr, s.addOwnProcesses(&sample), s.addNetwork(&sample))
	return sample, err
}

func (s *sampler) addOwnProcesses(sample *Sample) error {
	processes, err := s.filesystem.AllProcs()
	current := map[processKey]procfs.ProcStat{}
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil || !strings.HasPrefix(stat.Comm, ownProgramPrefix) {
			continue // An error means that the process has ended.
		}
		key := processKey{stat.PID, stat.Starttime}
		s.userTicks += stat.UTime - s.processes[key].UTime
		s.systemTicks += stat.STime - s.processes[key].STime
		sample.OwnRSSBytes += float64(stat.ResidentMemory())
		current[key] = stat
	}
	s.processes = current
	sample.Counters[ownUserTime] = float64(s.userTicks) / ticksPerSecond
	sample.Counters[ownSystemTime] = float64(s.systemTicks) / ticksPerSecond
	return err
}

// addNetwork counts the interface that has sent the most packets since the previous sample, apart from loopback. A
// sum would count the packets of a tunnel or a bridge twice.
func (s *sampler) addNetwork(sample *Sample) error {
	interfaces, err := s.filesystem.NetDev()
	if err != nil {
		return err
	}
	var packetCount, byteCount float64
	for name, counters := range interfaces {
		previous := s.interfaces[name]
		if count := float64(counters.TxPackets) - float64(previous.TxPackets); name != "lo" && count > packetCount {
			packetCount, byteCount = count, float64(counters.TxBytes)-float64(previous.TxBytes)
		}
	}
	s.interfaces = interfaces
	s.packetCount += packetCount
	s.byteCount += byteCount
	sample.Counters[sentPackets], sample.Counters[sentBytes] = s.packetCount, s.byteCount
	self, err := s.filesystem.Self()
	if err != nil {
		return err
	}
	protocols, err := self.Snmp()
	if err == nil && protocols.CurrEstab != nil && protocols.RetransSegs != nil {
		sample.ConnectionCount, sample.Counters[retransmittedSegments] = *protocols.CurrEstab, *protocols.RetransSegs
	}
	return err
}
