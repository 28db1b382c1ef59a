package savedir

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
)

// The file with memorySuffix is beside the inventory, and applies only together with that.
const memorySuffix = ".memory"

// StartMemory is what a shutdown records for the checks of the next start.
type StartMemory struct {
	// The fields are those of broker.StartEstimate. MinLimitBytes is at most the limit at the shutdown, which an
	// operator can force.
	NeededBytes   int64 `json:"needed_bytes"`
	MinLimitBytes int64 `json:"min_limit_bytes"`
}

// memoryRecord is the content of the file with memorySuffix.
type memoryRecord struct {
	StartMemory
	// InventoryChecksum identifies the shutdown. The previous release removes or replaces the inventory alone.
	InventoryChecksum uint32 `json:"inventory_checksum"`
}

// computeInventoryChecksum takes the path of a Directory. It returns 0 without a readable inventory.
func computeInventoryChecksum(path string) uint32 {
	content, _ := os.ReadFile(path + inventorySuffix)
	return crc32.ChecksumIEEE(content)
}

func (d *Directory) writeStartMemory(memory StartMemory) error {
	if memory.NeededBytes == 0 {
		return nil
	}
	content, err := json.Marshal(memoryRecord{StartMemory: memory, InventoryChecksum: computeInventoryChecksum(d.path)})
	if err != nil {
		return err
	}
	return renameio.WriteFile(d.path+memorySuffix, content, 0o600, renameio.WithTempDir(filepath.Dir(d.path)))
}

// CheckMemoryLimit returns an error if a broker with limitBytes would refuse publishes once it has loaded the last
// shutdown's files.
func CheckMemoryLimit(dataDirectory string, limitBytes int64) error {
	var memory memoryRecord
	path := filepath.Join(dataDirectory, Name)
	content, err := os.ReadFile(path + memorySuffix)
	if err != nil || json.Unmarshal(content, &memory) != nil {
		return nil //nolint:nilerr // Without the record, the broker still loads everything.
	}
	if limitBytes >= memory.MinLimitBytes || memory.InventoryChecksum != computeInventoryChecksum(path) {
		return nil
	}
	format := func(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
	return fmt.Errorf("the last shutdown has saved %s in %s, so its broker needs %s of --memory-limit, and gets %s; "+
		"start with the earlier --memory-limit and --cores, and change them once the cluster runs",
		format(memory.NeededBytes), dataDirectory, format(memory.MinLimitBytes), format(limitBytes))
}
