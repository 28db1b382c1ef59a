package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readLines calls handle with each line of input, without its LF or CRLF, until handle returns false.
// line is valid only during the call. A line above maxLineBytes is passed as an error instead.
func readLines(input io.Reader, maxLineBytes int, handle func(line []byte, err error) bool) error {
	bufferBytes := maxLineBytes + len("\r\n")
	reader := bufio.NewReaderSize(input, bufferBytes)
	// The decoder waits for three bytes, so it must not see a short first line that has no byte order mark.
	switch first, err := reader.Peek(1); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return fmt.Errorf("read stdin: %w", err)
	case first[0] >= 0xef:
		reader = bufio.NewReaderSize(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), bufferBytes)
	}
	for skippedBytes := 0; ; {
		line, err := reader.ReadSlice('\n')
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			skippedBytes += len(line)
			continue
		case err == nil:
			line = bytes.TrimSuffix(line[:len(line)-1], []byte{'\r'})
		case !errors.Is(err, io.EOF):
			return fmt.Errorf("read stdin: %w", err)
		case len(line)+skippedBytes == 0:
			return nil
		}
		var lineErr error
		if size := skippedBytes + len(line); size > maxLineBytes {
			line, lineErr = nil, fmt.Errorf("the line has %d bytes, above the limit of %d bytes", size, maxLineBytes)
		}
		skippedBytes = 0
		if !handle(line, lineErr) || err != nil {
			return nil //nolint:nilerr // err is nil or io.EOF.
		}
	}
}
