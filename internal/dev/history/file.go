package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// Writer saves a record as gzip-compressed JSON lines: the Limits, then one Event per line.
type Writer struct {
	compressor *gzip.Writer
	buffer     *bufio.Writer
	encoder    *json.Encoder
	err        error
}

// NewWriter starts a record on output.
func NewWriter(output io.Writer, limits Limits) *Writer {
	compressor, _ := gzip.NewWriterLevel(output, gzip.BestSpeed) // Only an invalid level is an error.
	buffer := bufio.NewWriterSize(compressor, 64<<10)
	w := &Writer{compressor: compressor, buffer: buffer, encoder: json.NewEncoder(buffer)}
	w.err = w.encoder.Encode(limits)
	return w
}

// Add appends event. Close reports the first error.
func (w *Writer) Add(event *Event) {
	if w.err == nil {
		w.err = w.encoder.Encode(event)
	}
}

// Close ends the record. It does not close the output.
func (w *Writer) Close() error {
	if w.err != nil {
		return w.err
	}
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	return w.compressor.Close()
}

// CheckSavedRecord checks a record that a Writer produced. adjustLimits may change the saved limits.
func CheckSavedRecord(input io.Reader, adjustLimits func(*Limits)) (Report, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return Report{}, fmt.Errorf("read record: %w", err)
	}
	decoder := json.NewDecoder(decompressor)
	decoder.DisallowUnknownFields()
	var limits Limits
	if err := decoder.Decode(&limits); err != nil {
		return Report{}, fmt.Errorf("read record line 1: %w", err)
	}
	adjustLimits(&limits)
	checker := NewChecker(limits)
	for lineNumber := 2; ; lineNumber++ {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return checker.Finish(), nil
		} else if err != nil {
			return Report{}, fmt.Errorf("read record line %d: %w", lineNumber, err)
		}
		checker.Add(&event)
	}
}
