package savedir

import (
	"errors"
	"io"
	"io/fs"
	"testing"
)

func TestReadFileAtReportsTheEndOfAFileAndAMissingOne(t *testing.T) {
	d, buffer := New(t.TempDir(), nil), make([]byte, 4)
	if err := d.WriteFile("file", [][]byte{[]byte("abc"), []byte("def")}); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name, expected string
		offset         int64
		expectedError  error
	}{{"file", "abcd", 0, nil}, {"file", "ef", 4, io.EOF}, {"missing", "", 0, fs.ErrNotExist}} {
		byteCount, err := d.ReadFileAt(test.name, buffer, test.offset)
		if data := string(buffer[:byteCount]); data != test.expected || !errors.Is(err, test.expectedError) {
			t.Errorf("ReadFileAt(%q, %d) = %q, %v, expected %q, %v",
				test.name, test.offset, data, err, test.expected, test.expectedError)
		}
	}
}
