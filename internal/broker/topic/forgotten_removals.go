package topic

import (
	"bytes"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// removalLevelCount is the number of levels with buckets of their own. Deeper ones share those of the last.
	removalLevelCount  = 6
	removalBucketCount = 128
)

// removalBound covers some forgotten tombstones: none of them follows end, or has an epoch above epoch.
type removalBound struct {
	end   wire.ShardCursor
	epoch uint64
}

func (b *removalBound) raise(other removalBound) {
	if b.epoch = max(b.epoch, other.epoch); b.end.Compare(other.end) < 0 {
		b.end = other.end
	}
}

func (b *removalBound) lower(other removalBound) {
	if b.epoch = min(b.epoch, other.epoch); b.end.Compare(other.end) > 0 {
		b.end = other.end
	}
}

func (b *removalBound) append(buffer []byte) []byte {
	return wire.AppendUint64(appendCursor(buffer, b.end), b.epoch)
}

func readRemovalBound(r *wire.Reader) removalBound {
	return removalBound{readCursor(r), r.ReadUint64()}
}

// forgottenRemovals is a sketch of the forgotten tombstones, with a bound for each hash of each level of their names.
// A topic has all literal levels of a filter that it matches, so the least of those levels' bounds covers the filter.
// The identifiers in one level fill its buckets, while a level such as "location" still excludes another kind of topic.
type forgottenRemovals struct {
	all removalBound
	// buckets is nil while all is zero.
	buckets []removalBound
}

// findBucket takes a level of a name. Snapshots contain the buckets, so the hash is a format.
func (f *forgottenRemovals) findBucket(levelIndex int, level []byte) *removalBound {
	firstBucket := min(levelIndex, removalLevelCount-1) * removalBucketCount
	return &f.buckets[firstBucket+int(xxhash.Sum64(level)%removalBucketCount)]
}

func (f *forgottenRemovals) add(name []byte, bound removalBound) {
	if f.all.raise(bound); f.buckets == nil {
		f.buckets = make([]removalBound, removalLevelCount*removalBucketCount)
	}
	for index, level := range bytes.Split(name, []byte{'/'}) {
		f.findBucket(index, level).raise(bound)
	}
}

// findBound takes a topic or a filter.
func (f *forgottenRemovals) findBound(pattern []byte) removalBound {
	bound := f.all
	if f.buckets == nil {
		return bound
	}
	for index, level := range bytes.Split(pattern, []byte{'/'}) {
		if !filter.HasWildcard(string(level)) {
			bound.lower(*f.findBucket(index, level))
		}
	}
	return bound
}

// findCommonBound covers the topics that match both pattern and one of alternatives.
func (f *forgottenRemovals) findCommonBound(pattern []byte, alternatives filter.List) (bound removalBound) {
	for _, alternative := range alternatives {
		bound.raise(f.findBound(alternative))
	}
	bound.lower(f.findBound(pattern))
	return bound
}

func (f *forgottenRemovals) countMemoryBytes() int64 {
	return int64(len(f.buckets)) * int64(unsafe.Sizeof(removalBound{}))
}

func (f *forgottenRemovals) append(buffer []byte) []byte {
	buffer = f.all.append(buffer)
	for index := range f.buckets {
		buffer = f.buckets[index].append(buffer)
	}
	return buffer
}

func readForgottenRemovals(r *wire.Reader) (f forgottenRemovals) {
	if f.all = readRemovalBound(r); f.all != (removalBound{}) {
		f.buckets = make([]removalBound, removalLevelCount*removalBucketCount)
	}
	for index := range f.buckets {
		f.buckets[index] = readRemovalBound(r)
	}
	return f
}
