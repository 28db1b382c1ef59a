package host

import (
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
