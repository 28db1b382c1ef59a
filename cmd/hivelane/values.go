package main

import (
	"errors"
	"math"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// byteSize is a flag value such as 512MiB, 2GB or 1048576.
type byteSize int64

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// The parser drops commas, which would read 1,5GiB as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 512MiB, 1.5GiB or 1048576")
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }

// fileContent is a flag whose argument is a path, and whose value is the first word of that file. It
// keeps a secret out of the process list.
type fileContent struct{ value *string }

func (f fileContent) Set(path string) error {
	data, err := readTextFile(path)
	if err != nil {
		return err
	}
	words := strings.Fields(string(data))
	if len(words) == 0 {
		return errors.New("the file is empty")
	}
	*f.value = words[0]
	return nil
}

func (fileContent) String() string { return "" }

func (fileContent) Type() string { return "file" }

// readTextFile returns the file as UTF-8 without a byte order mark.
func readTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return data, err
}
