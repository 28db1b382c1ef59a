package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/hivelane/hivelane/internal/base/textfile"
	"github.com/hivelane/hivelane/internal/wire"
)

// byteSize is a flag value such as 512MiB, 2GB or 1048576.
type byteSize[T int | int64] struct{ value *T }

func newByteSize[T int | int64](value *T) byteSize[T] { return byteSize[T]{value} }

func (s byteSize[T]) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// The parser drops commas, which would read 1,5GiB as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 512MiB, 1.5GiB or 1048576")
	}
	*s.value = T(size)
	return nil
}

func (s byteSize[T]) String() string {
	// --check-config prints this text as a setting, so it must not be rounded.
	text := strings.ReplaceAll(humanize.IBytes(uint64(*s.value)), " ", "")
	if size, _ := humanize.ParseBytes(text); size == 0 || size != uint64(*s.value) {
		return fmt.Sprint(*s.value)
	}
	return text
}

func (byteSize[T]) Type() string { return "size" }

// fileContent is a flag whose argument is a path, and whose value is the first word of that file. It
// keeps a secret out of the process list.
type fileContent struct{ path, value *string }

func (f fileContent) Set(path string) (err error) {
	*f.path = path
	*f.value, err = readFirstWord(path)
	return err
}

func readFirstWord(path string) (string, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	words := strings.Fields(string(data))
	if len(words) == 0 {
		return "", errors.New("the file is empty")
	}
	return words[0], nil
}

func (fileContent) String() string { return "" }

func (fileContent) Type() string { return "file" }

// roleSet is a flag value such as ingress,egress.
type roleSet wire.Roles

func (r *roleSet) Set(text string) error {
	*r = 0
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(wire.RoleNames, strings.TrimSpace(name))
		if bit < 0 {
			return fmt.Errorf("unknown role %q, expected broker, ingress or egress (a gateway is ingress,egress)", name)
		}
		*r |= 1 << bit
	}
	return nil
}

func (r *roleSet) String() string { return strings.Join(wire.Roles(*r).ListNames(), ",") }

func (*roleSet) Type() string { return "roles" }

// choice is a flag value that is one of a few words.
type choice struct {
	value   *string
	options []string
}

// newChoice makes the first option the default.
func newChoice(value *string, options ...string) choice {
	*value = options[0]
	return choice{value, options}
}

func (c choice) Set(text string) error {
	if !slices.Contains(c.options, text) {
		return fmt.Errorf("expected %s", strings.Join(c.options, " or "))
	}
	*c.value = text
	return nil
}

func (c choice) String() string { return *c.value }

func (c choice) Type() string { return strings.Join(c.options, "|") }
