package workload

import (
	"os"
	"testing"
)

func FuzzParseFile(f *testing.F) {
	for _, name := range []string{"backend", "failover", "surge"} {
		text, err := os.ReadFile("../../workloads/" + name + ".toml")
		if err != nil {
			f.Fatal(err)
		}
		f.Add(string(text))
	}
	f.Add("duration_s = -\n")
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := ParseFile(text); err == nil && file == nil {
			t.Error("ParseFile returns neither a file nor an error")
		}
	})
}
