package generator

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
)

const (
	serviceName = "Generator"
	// memoryShareDivisor limits the garbage of all the processes of a machine to half of its free memory.
	memoryShareDivisor = 2
	clockProbeCount    = 32
)

// service exposes a Generator through net/rpc. Its methods are the only requests that a generator process accepts.
type service struct {
	generator          *Generator
	collectionsAtStart int64
}

// SetupRequest is the argument of Setup.
type SetupRequest struct {
	Config Config
	// NeighborCount is the number of generator processes on the same machine.
	NeighborCount int
}

// Serve runs one generator for the coordinator at the other end of connection, until that closes it.
func Serve(connection io.ReadWriteCloser) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{}); err != nil {
		return err
	}
	server.ServeConn(connection)
	return nil
}

func (s *service) Setup(request SetupRequest, _ *struct{}) error {
	// This precedes the setup, at the end of which the neighbors take their shares.
	availableBytes, err := host.ReadAvailableMemory()
	if err != nil {
		return err
	}
	client, err := target.NewClient(request.Config.Target)
	if err != nil {
		return err
	}
	if s.generator, err = New(request.Config, client); err != nil {
		return err
	}
	if err := s.generator.Connect(); err != nil {
		return err
	}
	ownBytes, meanBytes := s.generator.estimateGarbage()
	meanLimitBytes := float64(availableBytes) / memoryShareDivisor / float64(max(request.NeighborCount, 1))
	suspendCollector(uint64(ownBytes), uint64(meanLimitBytes*ownBytes/meanBytes))
	s.collectionsAtStart = countCollections()
	return nil
}

func (s *service) ReadClock(_ struct{}, now *time.Duration) error {
	*now = host.ReadClock()
	return nil
}

func (s *service) TimeCalibrationLoop(_ struct{}, elapsed *time.Duration) (err error) {
	*elapsed, err = host.TimeCalibrationLoop()
	return err
}

func (s *service) Start(origin time.Duration, _ *struct{}) error {
	s.generator.Start(origin)
	return nil
}

func (s *service) GetProgress(_ struct{}, progress *Progress) error {
	*progress = s.generator.GetProgress()
	return nil
}

func (s *service) GetWatermarks(_ struct{}, watermarks *Watermarks) error {
	*watermarks = *s.generator.GetWatermarks()
	return nil
}

func (s *service) Finish(partitionCount int, statistics *Statistics) error {
	*statistics = *s.generator.Finish(partitionCount)
	statistics.CollectionCount = countCollections() - s.collectionsAtStart
	return nil
}

func (s *service) GetBatch(partitionIndex int, batch *audit.Batch) error {
	*batch = s.generator.GetBatch(partitionIndex)
	return nil
}

// Remote is the coordinator's handle on one generator process. Its methods mirror those of Generator.
type Remote struct {
	name   string
	client *rpc.Client
}

// NewRemote takes ownership of connection. name identifies the process in errors.
func NewRemote(name string, connection io.ReadWriteCloser) *Remote {
	return &Remote{name, rpc.NewClient(connection)}
}

func callRemote[Reply any](ctx context.Context, r *Remote, method string, argument any) (*Reply, error) {
	reply := new(Reply)
	select {
	case call := <-r.client.Go(serviceName+"."+method, argument, reply, make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return nil, fmt.Errorf("%s: %w", r.name, call.Error)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Setup builds and connects the process's clients.
func (r *Remote) Setup(ctx context.Context, request SetupRequest) error {
	_, err := callRemote[struct{}](ctx, r, "Setup", request)
	return err
}

// MeasureClock returns the process's clock minus the caller's, and a bound on the error: half the shortest round trip.
func (r *Remote) MeasureClock(ctx context.Context) (offset, bound time.Duration, err error) {
	bound = time.Hour
	for range clockProbeCount {
		before := host.ReadClock()
		remote, err := callRemote[time.Duration](ctx, r, "ReadClock", struct{}{})
		if err != nil {
			return 0, 0, err
		}
		if half := (host.ReadClock() - before) / 2; half < bound {
			offset, bound = *remote-before-half, half
		}
	}
	return offset, bound, nil
}

// TimeCalibrationLoop calls host.TimeCalibrationLoop in the process.
func (r *Remote) TimeCalibrationLoop(ctx context.Context) (*time.Duration, error) {
	return callRemote[time.Duration](ctx, r, "TimeCalibrationLoop", struct{}{})
}

// Start takes the origin on the process's clock.
func (r *Remote) Start(ctx context.Context, origin time.Duration) error {
	_, err := callRemote[struct{}](ctx, r, "Start", origin)
	return err
}

// GetProgress calls Generator.GetProgress.
func (r *Remote) GetProgress(ctx context.Context) (*Progress, error) {
	return callRemote[Progress](ctx, r, "GetProgress", struct{}{})
}

// GetWatermarks calls Generator.GetWatermarks.
func (r *Remote) GetWatermarks(ctx context.Context) (*Watermarks, error) {
	return callRemote[Watermarks](ctx, r, "GetWatermarks", struct{}{})
}

// Finish calls Generator.Finish.
func (r *Remote) Finish(ctx context.Context, partitionCount int) (*Statistics, error) {
	return callRemote[Statistics](ctx, r, "Finish", partitionCount)
}

// GetBatch calls Generator.GetBatch.
func (r *Remote) GetBatch(ctx context.Context, partitionIndex int) (*audit.Batch, error) {
	return callRemote[audit.Batch](ctx, r, "GetBatch", partitionIndex)
}

// Close ends the process.
func (r *Remote) Close() {
	r.client.Close()
}
