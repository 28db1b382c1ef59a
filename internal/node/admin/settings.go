package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// SettingsPath answers a POST of SettingsRequest with a SettingList.
const SettingsPath = "/v1/settings"

// individualSettings differ on every node or machine, and would bury the others in a list for the cluster.
var individualSettings = []string{
	"name", "machine", "data-dir", "listen", "advertise", "peer-source", "client-listen", "admin-listen", "mqtt-listen", "websocket-listen",
}

// SettingsRequest selects all settings of Node or, if that is empty, the common ones of all nodes.
type SettingsRequest struct {
	Node string `json:"node"`
}

// Validate accepts every request.
func (SettingsRequest) Validate() error { return nil }

// NodeSettings has the values in force on one node, by the names of their flags.
type NodeSettings struct {
	Node   string            `json:"node"`
	Values map[string]string `json:"values"`
}

// Setting is one value of one flag, with the nodes that have it.
type Setting struct {
	Name  string   `json:"name"`
	Value string   `json:"value"`
	Nodes []string `json:"nodes"`
}

// SettingList has the settings of NodeCount nodes, by name and then with the most common value first.
type SettingList struct {
	Settings  []Setting `json:"settings"`
	NodeCount int       `json:"node_count"`
	// MissingNodeCount nodes did not answer.
	MissingNodeCount int `json:"missing_node_count"`
}

// Settings lists the settings in force. Any node answers for the cluster.
type Settings struct {
	Topology *Topology
	// GetOwn returns those of this node.
	GetOwn func(ctx context.Context) (*NodeSettings, error)
}

// AddPeerRoutes serves the other nodes.
func (s *Settings) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+SettingsPath, newJSONHandler(s.GetOwn))
}

func (s *Settings) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+SettingsPath, newRequestHandler(s.listAll))
}

func (s *Settings) listAll(ctx context.Context, request SettingsRequest) (*SettingList, error) {
	status, err := s.Topology.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	isSelected := func(node control.NodeStatus) bool {
		return node.Name == request.Node || (request.Node == "" || request.Node == node.Machine) && node.Reachable
	}
	if !slices.ContainsFunc(status.Nodes, isSelected) {
		return nil, fmt.Errorf("no node or running machine is named %q", request.Node)
	}
	answers, unansweredNames := collectAnswers[NodeSettings](ctx, s.Topology, status, isSelected, newNodeCall(SettingsPath, nil, clientsTimeout))
	selectedCount := len(answers) + len(unansweredNames)
	answers = slices.DeleteFunc(answers, func(answer NodeSettings) bool { return answer.Values == nil })
	nodesBySetting := map[[2]string][]string{}
	for _, answer := range answers {
		for name, value := range answer.Values {
			if key := [2]string{name, value}; request.Node != "" || !slices.Contains(individualSettings, name) {
				nodesBySetting[key] = append(nodesBySetting[key], answer.Node)
			}
		}
	}
	list := &SettingList{Settings: []Setting{}, NodeCount: len(answers), MissingNodeCount: selectedCount - len(answers)}
	for key, nodes := range nodesBySetting {
		list.Settings = append(list.Settings, Setting{Name: key[0], Value: key[1], Nodes: nodes})
	}
	slices.SortFunc(list.Settings, func(a, b Setting) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(len(b.Nodes), len(a.Nodes)), cmp.Compare(a.Value, b.Value))
	})
	return list, nil
}
