package main

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedLogOutputDropsRecordsAndSaysHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := startLogQueue(writer, slog.New(slog.NewTextHandler(writer, nil)))
		logger := slog.New(slog.NewTextHandler(queue, nil))
		logger.Info("blocked")
		synctest.Wait()
		for range maxQueuedRecordCount + 7 {
			logger.Info("queued")
		}
		go func() {
			queue.close()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		if count := strings.Count(string(output), "msg=queued"); err != nil || count != maxQueuedRecordCount || !strings.Contains(string(output), "record_count=7") {
			t.Errorf("the output has %d queued records and the error %v, expected %d and a report of 7 drops", count, err, maxQueuedRecordCount)
		}
	})
}
