package sim

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

const maxDiskLatency = 20 * time.Millisecond

var errDiskFailed = errors.New("input/output error")

// disk is the directory of a broker's saved state. Its files are immutable, so a backup shares them.
type disk struct {
	sim   *Simulation
	files map[string][]byte
	// process is the one that has the directory. A crash drops the operations that it has not finished.
	process *simnet.Process
	// busyUntil is the end of the last operation, or of a stall.
	busyUntil time.Duration
	// capacityBytes is unlimited if 0.
	capacityBytes int
	isFailing     bool
	// bytesPerSecond limits the reads and writes within Run, unless it is 0. transferredBytes counts them.
	bytesPerSecond, transferredBytes int
	// limitedUntil, unless it is 0, ends that limit, also for the running operation.
	limitedUntil time.Duration
}

func (s *Simulation) newDisk() *disk { return &disk{sim: s, files: map[string][]byte{}} }

func (d *disk) String() string { return "disk" }

// ListFiles implements saved.Disk.
func (d *disk) ListFiles() ([]string, error) { return slices.Sorted(maps.Keys(d.files)), nil }

// ReadFile implements saved.Disk.
func (d *disk) ReadFile(name string) ([]byte, error) {
	data, err := d.openFile(name)
	d.transferredBytes += len(data)
	return bytes.Clone(data), err
}

// ReadFileAt implements saved.Disk.
func (d *disk) ReadFileAt(name string, buffer []byte, offset int64) (byteCount int, err error) {
	data, err := d.openFile(name)
	if err == nil {
		byteCount, err = bytes.NewReader(data).ReadAt(buffer, offset)
	}
	d.transferredBytes += byteCount
	return byteCount, err
}

func (d *disk) openFile(name string) ([]byte, error) {
	data, found := d.files[name]
	switch {
	case d.isFailing:
		return nil, errDiskFailed
	case !found:
		return nil, fs.ErrNotExist
	}
	return data, nil
}

func (d *disk) countBytes() (byteCount int) {
	for _, data := range d.files {
		byteCount += len(data)
	}
	return byteCount
}

// WriteFile implements saved.Disk.
func (d *disk) WriteFile(name string, parts [][]byte) error {
	data := bytes.Join(parts, nil)
	switch {
	case d.isFailing:
		return errDiskFailed
	case d.capacityBytes > 0 && d.countBytes()+len(data) > d.capacityBytes:
		return saved.ErrNoSpace
	}
	d.files[name] = data
	d.transferredBytes += len(data)
	return nil
}

// RemoveFiles implements saved.Disk.
func (d *disk) RemoveFiles(names []string) error {
	if d.isFailing {
		return errDiskFailed
	}
	maps.DeleteFunc(d.files, func(name string, _ []byte) bool { return slices.Contains(names, name) })
	return nil
}

// Run implements saved.Disk.
func (d *disk) Run(operation, done func()) {
	world, process := d.sim.world, d.process
	d.busyUntil = max(d.busyUntil, world.Now()) + world.DrawDuration(maxDiskLatency)
	world.Schedule(d.busyUntil-world.Now(), func() {
		if process.IsDead() {
			return
		}
		d.transferredBytes = 0
		operation()
		if d.bytesPerSecond == 0 {
			process.Call(done)
			return
		}
		duration := time.Duration(d.transferredBytes) * time.Second / time.Duration(d.bytesPerSecond)
		if d.limitedUntil > 0 {
			duration = min(duration, max(d.limitedUntil-world.Now(), 0))
		}
		d.busyUntil = max(d.busyUntil, world.Now()) + duration
		world.Schedule(d.busyUntil-world.Now(), func() { process.Call(done) })
	})
}

// slowDownLoad limits the disk for as long as it then needs to read its present files, which is duration.
func (d *disk) slowDownLoad(duration time.Duration) {
	d.bytesPerSecond = 1 + int(float64(d.countBytes())/max(duration, time.Millisecond).Seconds())
	d.limitedUntil = d.sim.world.Now() + duration
}

// damageFile replaces a random file by the result of damage, which may modify its argument.
func (d *disk) damageFile(damage func(data []byte, offset int) []byte) {
	names, _ := d.ListFiles()
	if len(names) == 0 {
		return
	}
	name := chooseOne(d.sim.random, names...)
	if data := d.files[name]; len(data) > 0 {
		d.files[name] = damage(bytes.Clone(data), d.sim.random.IntN(len(data)))
	}
}

func flipBit(data []byte, offset int) []byte {
	data[offset] ^= 1 << (offset % 8)
	return data
}

// truncateFile is also what a disk does that confirms a write without storing all of it.
func truncateFile(data []byte, offset int) []byte { return data[:offset] }

// startDiskFault begins a random fault of the disk, and returns its end.
func (d *disk) startDiskFault(duration time.Duration) (end func()) {
	switch d.sim.random.IntN(6) {
	case 0:
		d.busyUntil = max(d.busyUntil, d.sim.world.Now()+duration)
	case 1:
		d.capacityBytes = 1 + d.sim.random.IntN(1+d.countBytes())
		return func() { d.capacityBytes = 0 }
	case 2:
		d.isFailing = true
		return func() { d.isFailing = false }
	case 3:
		d.damageFile(flipBit)
	case 4:
		d.damageFile(truncateFile)
	default:
		backup := maps.Clone(d.files)
		return func() { d.files = backup }
	}
	return func() {}
}

// scheduleDiskFaults starts faults on random disks for Config.FaultPhase.
func (s *Simulation) scheduleDiskFaults() {
	maxInterval := 2 * s.config.DiskFaultInterval
	for startAt := time.Duration(0); startAt < s.config.FaultPhase; startAt += s.world.DrawDuration(maxInterval) {
		s.world.Schedule(startAt, func() {
			n, duration := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...),
				s.world.DrawDuration(s.config.MaxFaultDuration)
			s.logger.Info("disk fault", "node", n.info.Name, "duration", duration)
			s.world.Schedule(duration, n.disk.startDiskFault(duration))
		})
	}
}
