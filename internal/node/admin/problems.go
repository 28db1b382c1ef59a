package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// ProblemsPath answers with a JSON list of the problems that only the nodes themselves know, such as a
// certificate that is about to expire. They do not make the cluster unhealthy.
const ProblemsPath = "/v1/node-problems"

const (
	// problemsTimeout is how long a paused node delays the answer.
	problemsTimeout = 500 * time.Millisecond
	// maxNamedNodeCount limits the names in one problem.
	maxNamedNodeCount = 3
)

// NewPeerHandler serves the other nodes: this node's own problems, and its Activity as NewActivityHandler does.
func NewPeerHandler(sample func(context.Context) (*Activity, error), listProblems func() []string) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", NewActivityHandler(sample))
	mux.Handle(ProblemsPath, newJSONHandler(func(context.Context) ([]string, error) { return listProblems(), nil }))
	return mux
}

// NewProblemSource returns a Config.ListProblems. The node named self is asked through listOwnProblems,
// since it reaches no node once its peer certificate has expired. Nodes that do not answer are left out.
func NewProblemSource(topology Topology, self string, listOwnProblems func() []string) func(context.Context) ([]string, error) {
	client := topology.newClient(problemsTimeout)
	return shareCalls(func(ctx context.Context) ([]string, error) {
		// Without the catalog's list, the node's own problems may be the explanation.
		_, nodes, _ := topology.ListNodes(ctx)
		problemsByNode := map[string][]string{self: listOwnProblems()}
		var mutex sync.Mutex
		var requests sync.WaitGroup
		for _, node := range nodes {
			if node.Name == self {
				continue
			}
			requests.Go(func() {
				problems := fetchProblems(client, node.Address)
				mutex.Lock()
				defer mutex.Unlock()
				problemsByNode[node.Name] = problems
			})
		}
		requests.Wait()
		return mergeProblems(problemsByNode), nil
	})
}

func fetchProblems(client *http.Client, address string) (problems []string) {
	response, err := client.Get("http://" + address + ProblemsPath)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&problems) != nil {
		return nil
	}
	return problems
}

// mergeProblems lists each distinct problem once, with the nodes that have it.
func mergeProblems(problemsByNode map[string][]string) []string {
	nodesByProblem := make(map[string][]string)
	for _, name := range slices.Sorted(maps.Keys(problemsByNode)) {
		for _, problem := range problemsByNode[name] {
			nodesByProblem[problem] = append(nodesByProblem[problem], name)
		}
	}
	merged := []string{}
	for _, problem := range slices.Sorted(maps.Keys(nodesByProblem)) {
		names := nodesByProblem[problem]
		label := strings.Join(names[:min(len(names), maxNamedNodeCount)], ", ")
		if len(names) > maxNamedNodeCount {
			label += fmt.Sprintf(" and %d more", len(names)-maxNamedNodeCount)
		}
		merged = append(merged, label+": "+problem)
	}
	return merged
}
