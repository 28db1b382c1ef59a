package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePath = "github.com/hivelane/hivelane/"
	moduleRoot = "../../.."
)

// layers is ordered from the bottom up. A package imports only from its own layer and those below. An
// entry covers its subdirectories, and omits "internal/".
var layers = []struct {
	name     string
	isSansIO bool
	packages []string
}{
	{"foundation", true, []string{"base", "catalog/assignment", "driver/scheduler", "driver/stream", "wire"}},
	{"core", true, []string{
		"broker/coordinator", "broker/deadletter", "broker/replica", "broker/retention", "broker/saved", "broker/topic",
		"catalog/control", "catalog/placement", "sdk",
	}},
	{"SDK", false, []string{"client", "sdk/hostaddress", "sdk/streamwrapper", "driver/tcpack"}},
	{"credentials and files", false, []string{"auth", "base/textfile"}},
	{"peer session", true, []string{"peer"}},
	{"tier", true, []string{"broker", "gateway/egress", "gateway/filterfeed", "gateway/group", "gateway/ingress", "gateway/reader"}},
	{"client protocol", true, []string{"gateway"}},
	{"engine", true, []string{"node/engine"}},
	{"I/O", false, []string{"base/wakeup", "catalog", "driver", "gateway/httppublish", "node/admin", "node/host"}},
	{"node", false, []string{"node"}},
	{"development commands", false, []string{"dev"}},
	{"tool", false, []string{"catalog/fakegroups", "peer/route/routetest", "testing"}},
	{"program", false, []string{"cmd", "examples", "journal/experiments"}},
}

// findLayer returns the index of the layer with the longest entry that covers name, or -1.
func findLayer(name string) int {
	for ; name != "."; name = filepath.Dir(name) {
		for index, layer := range layers {
			if slices.Contains(layer.packages, name) {
				return index
			}
		}
	}
	return -1
}

// parsePackages returns the files of each package, for every platform and without the tests.
func parsePackages(t *testing.T, positions *token.FileSet) map[string][]*ast.File {
	t.Helper()
	packages := map[string][]*ast.File{}
	err := filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "bench", "node_modules", "testdata"}, entry.Name()) {
			return filepath.SkipDir
		}
		if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
		name := strings.TrimPrefix(strings.TrimPrefix(filepath.Dir(path), moduleRoot+"/"), "internal/")
		packages[name] = append(packages[name], file)
		return err
	})
	if err != nil || len(packages["node/engine"]) == 0 {
		t.Fatalf("found %d packages under %s: %v", len(packages), moduleRoot, err)
	}
	return packages
}

// listImports returns the imports of files from this module, by their names in layers, and the others.
func listImports(files []*ast.File) (own, foreign []string) {
	for _, file := range files {
		for _, specification := range file.Imports {
			path, _ := strconv.Unquote(specification.Path.Value)
			if name, isOwn := strings.CutPrefix(path, modulePath); isOwn {
				own = append(own, strings.TrimPrefix(name, "internal/"))
			} else {
				foreign = append(foreign, path)
			}
		}
	}
	return own, foreign
}

func TestImportsPointDownward(t *testing.T) {
	for name, files := range parsePackages(t, token.NewFileSet()) {
		layer := findLayer(name)
		if layer < 0 {
			t.Errorf("package %s is in no layer: add it to the table in this file", name)
			continue
		}
		own, _ := listImports(files)
		for _, imported := range own {
			if other := findLayer(imported); other > layer {
				t.Errorf("%s (%s) imports %s from the higher layer %q", name, layers[layer].name, imported, layers[other].name)
			}
		}
	}
}

// directoryOrder lists the top-level directories from the bottom up, so that no two of them import each other.
var directoryOrder = []string{
	"base", "wire", "auth", "driver", "sdk", "client", "catalog", "peer", "broker", "gateway", "node", "dev", "testing",
	"cmd", "examples", "journal",
}

// upwardImports are the exceptions to directoryOrder: the timers' clock interface, and a test fixture.
var upwardImports = map[string]string{"base/timer": "driver/stream", "peer/route/routetest": "testing/sim/simnet"}

func TestDirectoriesImportOneWay(t *testing.T) {
	findRank := func(name string) int {
		directory, _, _ := strings.Cut(name, "/")
		return slices.Index(directoryOrder, directory)
	}
	for name, files := range parsePackages(t, token.NewFileSet()) {
		if findRank(name) < 0 {
			t.Errorf("the top-level directory of %s is not in directoryOrder", name)
			continue
		}
		own, _ := listImports(files)
		for _, imported := range own {
			if findRank(imported) > findRank(name) && upwardImports[name] != imported {
				t.Errorf("%s imports %s, which is later in directoryOrder", name, imported)
			}
		}
	}
}

func TestProductImportsNoTestPackage(t *testing.T) {
	isForTests := func(name string) bool {
		return findLayer(name) == findLayer("testing")
	}
	for name, files := range parsePackages(t, token.NewFileSet()) {
		own, _ := listImports(files)
		if index := slices.IndexFunc(own, isForTests); index >= 0 && !isForTests(name) {
			t.Errorf("%s imports %s, which is for tests", name, own[index])
		}
	}
}

func TestSDKCompilesNoServerDependency(t *testing.T) {
	packages := parsePackages(t, token.NewFileSet())
	thirdParty := map[string]bool{}
	var visitPackage func(name string)
	visitPackage = func(name string) {
		own, foreign := listImports(packages[name])
		delete(packages, name)
		for _, path := range foreign {
			if domain, _, _ := strings.Cut(path, "/"); strings.Contains(domain, ".") {
				thirdParty[path] = true
			}
		}
		for _, imported := range own {
			visitPackage(imported)
		}
	}
	visitPackage("client")
	if actual, expected := slices.Sorted(maps.Keys(thirdParty)), []string{"github.com/cespare/xxhash/v2"}; !slices.Equal(actual, expected) {
		t.Errorf("the SDK's third-party packages are %v, expected %v", actual, expected)
	}
}

// nondeterministicNames are the sources of time and randomness that the simulator does not control.
var nondeterministicNames = map[string][]string{
	"time": {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"rand": {"N", "Int", "IntN", "Int32", "Int32N", "Int64", "Int64N", "Uint", "UintN", "Uint32", "Uint32N", "Uint64", "Uint64N", "Float32", "Float64", "Perm", "Shuffle"},
}

func TestSansIOPackagesAreDeterministic(t *testing.T) {
	positions := token.NewFileSet()
	for name, files := range parsePackages(t, positions) {
		if layer := findLayer(name); layer < 0 || !layers[layer].isSansIO {
			continue
		}
		_, foreign := listImports(files)
		for _, path := range foreign {
			if slices.Contains([]string{"net", "net/http", "crypto/rand"}, path) {
				t.Errorf("sans-I/O package %s imports %s", name, path)
			}
		}
		for _, file := range files {
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.GoStmt:
					t.Errorf("%s: a sans-I/O package starts a goroutine", positions.Position(node.Pos()))
				case *ast.SelectorExpr:
					if qualifier, ok := node.X.(*ast.Ident); ok && slices.Contains(nondeterministicNames[qualifier.Name], node.Sel.Name) {
						t.Errorf("%s: a sans-I/O package uses %s.%s", positions.Position(node.Pos()), qualifier.Name, node.Sel.Name)
					}
				}
			}
		}
	}
}
