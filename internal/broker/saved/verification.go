package saved

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"
)

// A Store reads its files again in the background, so that it finds damage while the broker still has the data. It
// compares a checksum of the whole file, which needs no memory beyond one buffer, and also shows a missing record.

const (
	// Most state files are superseded before firstVerificationDelay.
	firstVerificationDelay = time.Minute
	verificationInterval   = 10 * time.Minute
	// A write waits for at most one read of verificationBytes.
	verificationBytes = 256 << 10
	// A read is followed by a pause of verificationPauseFactor times its duration, and at least minVerificationPause.
	verificationPauseFactor = 20
	minVerificationPause    = 50 * time.Millisecond
)

// fingerprint describes the first byteCount bytes of a file.
type fingerprint struct {
	byteCount int64
	checksum  uint32
}

func (p *fingerprint) add(data []byte) {
	p.byteCount += int64(len(data))
	p.checksum = crc32.Update(p.checksum, crc32.MakeTable(crc32.Castagnoli), data)
}

// verifier reads one file at a time. It uses the disk only after the loader.
type verifier struct {
	// current is nil between two files. found describes the part of it that has been read.
	current    *file
	found      fingerprint
	buffer     []byte
	isReading  bool
	nextReadAt time.Duration
}

// selectDueFile returns the needed file that has been due for longest, or nil.
func (s *Store) selectDueFile() (selected *file) {
	for _, f := range s.files {
		isDue := f.verifyAt != 0 && f.verifyAt <= s.config.Clock.Now && (selected == nil || f.verifyAt < selected.verifyAt)
		if isDue && f.isNeeded() {
			selected = f
		}
	}
	return selected
}

func (s *Store) continueVerification() {
	v, startedAt := &s.verifier, s.config.Clock.Now
	if startedAt < v.nextReadAt || v.isReading || s.isWriting || s.IsLoading() || s.IsFinishing || s.writeError != nil {
		return
	}
	if v.current == nil || !v.current.isNeeded() {
		if v.current, v.found = s.selectDueFile(), (fingerprint{}); v.current == nil {
			v.nextReadAt = startedAt + s.config.ListingInterval
			return
		}
	}
	if v.isReading = true; v.buffer == nil {
		v.buffer = make([]byte, verificationBytes)
	}
	name, found, buffer := v.current.name, v.found, v.buffer
	var err error
	s.config.Disk.Run(func() {
		var byteCount int
		byteCount, err = s.config.Disk.ReadFileAt(name, buffer, found.byteCount)
		found.add(buffer[:byteCount])
	}, func() {
		now := s.config.Clock.Now
		v.isReading, v.found = false, found
		v.nextReadAt = now + max(verificationPauseFactor*(now-startedAt), minVerificationPause)
		if err != nil {
			s.finishVerification(v.current, err)
			v.current = nil
		}
	})
}

// finishVerification takes the error of the file's last read, which is io.EOF at its end.
func (s *Store) finishVerification(f *file, err error) {
	hadReadError := f.hasReadError
	f.verifyAt, f.hasReadError = s.config.Clock.Now+verificationInterval, !errors.Is(err, io.EOF)
	switch {
	case !f.isNeeded() || errors.Is(err, fs.ErrNotExist):
		// A listing finds a file that has disappeared.
	case f.hasReadError && !hadReadError:
		// The cause can be as short as a lack of file descriptors.
		f.verifyAt = s.config.Clock.Now + firstVerificationDelay
	case f.hasReadError:
		s.replaceDamagedFile(f, fmt.Errorf("read %s: %w", f.name, err))
	case s.verifier.found != f.written:
		s.replaceDamagedFile(f, fmt.Errorf("%s has changed since it was written", f.name))
	}
}

// replaceDamagedFile makes the caller save the file's states again at once, and its messages at a shutdown. The file
// stays until then, since its other records are usable.
func (s *Store) replaceDamagedFile(f *file, reason error) {
	s.ReportDamage(reason)
	f.hasOutdatedState = true
	f.markRangesLost()
}
