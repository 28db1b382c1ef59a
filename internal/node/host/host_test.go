package host

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestFindContainerMarker(t *testing.T) {
	tests := []struct {
		name      string
		files     fstest.MapFS
		variables map[string]string
		expected  string
	}{
		{name: "host", files: fstest.MapFS{"etc/hostname": {}}},
		{name: "Docker", files: fstest.MapFS{".dockerenv": {}}, expected: "/.dockerenv"},
		{name: "Podman", files: fstest.MapFS{"run/.containerenv": {}}, expected: "/run/.containerenv"},
		{name: "Kubernetes", variables: map[string]string{"KUBERNETES_SERVICE_HOST": "api"}, expected: "$KUBERNETES_SERVICE_HOST"},
	}
	for _, test := range tests {
		actual := findContainerMarker(test.files, func(name string) string { return test.variables[name] })
		if actual != test.expected {
			t.Errorf("%s: findContainerMarker() = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestReadThrottlingLimit(t *testing.T) {
	tests := []struct {
		name     string
		files    map[string]string
		expected uint64
	}{
		{name: "no cgroup", expected: math.MaxUint64},
		{name: "container", expected: 4096, files: map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.high": "4096\n",
		}},
		{name: "limit of a slice", expected: 8192, files: map[string]string{
			"proc/self/cgroup":                            "1:cpu:/\n0::/a.slice/b.service\n",
			"sys/fs/cgroup/a.slice/memory.high":           "8192\n",
			"sys/fs/cgroup/a.slice/b.service/memory.high": "max\n",
		}},
	}
	for _, test := range tests {
		root := fstest.MapFS{}
		for name, text := range test.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if actual := readThrottlingLimit(root); actual != test.expected {
			t.Errorf("%s: readThrottlingLimit() = %d, expected %d", test.name, actual, test.expected)
		}
	}
}
