package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
)

func TestReadLines(t *testing.T) {
	const maxLineBytes = 16
	longest := strings.Repeat("x", maxLineBytes)
	for _, test := range []struct {
		name, input string
		expected    []string
	}{
		{"empty input", "", nil},
		{"no final newline", "a\nb", []string{"a", "b"}},
		{"blank lines", "\n a \n\n", []string{"", " a ", ""}},
		{"CRLF", "a\r\nb\rc\r\n", []string{"a", "b\rc"}},
		{"UTF-8 mark", "\xef\xbb\xbfa\nb\n", []string{"a", "b"}},
		{"UTF-16", "\xff\xfea\x00\r\x00\n\x00\xe9\x00", []string{"a", "é"}},
		{"not UTF-8", "\xf5\x00\xff\n\xe9\n", []string{"\xf5\x00\xff", "\xe9"}},
		{"longest line", longest + "\r\na", []string{longest, "a"}},
		{"overlong lines", longest + "x\na\n" + strings.Repeat(longest, 9), []string{"error", "a", "error"}},
	} {
		var lines []string
		err := readLines(strings.NewReader(test.input), maxLineBytes, func(line []byte, err error) bool {
			if err != nil {
				line = []byte("error")
			}
			lines = append(lines, string(line))
			return true
		})
		if err != nil || !slices.Equal(lines, test.expected) {
			t.Errorf("%s: lines = %q with error %v, expected %q", test.name, lines, err, test.expected)
		}
	}
}

func TestReadLinesDoesNotWaitForInputAfterALine(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	go fmt.Fprint(writer, "a\n")
	var first string
	err := readLines(reader, 16, func(line []byte, _ error) bool {
		first = string(line)
		return false
	})
	if err != nil || first != "a" {
		t.Errorf("first line = %q with error %v, expected a", first, err)
	}
}
