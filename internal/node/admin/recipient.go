package admin

import (
	"net/http"
	"strconv"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// The catalog lists a stopped node until it is removed. Another node, even of another cluster, can have its address by
// then. So each call names its recipient. The previous release names none.
const (
	recipientNameHeader    = "Hivelane-Node"
	recipientClusterHeader = "Hivelane-Cluster"
)

// peer is the recipient of a call.
type peer struct{ address, name string }

func getPeer(node *control.NodeStatus) peer { return peer{node.Address, node.Name} }

// formatClusterID returns "" until the node has joined.
func (t *Topology) formatClusterID() string {
	if t.GetClusterID == nil || t.GetClusterID() == 0 {
		return ""
	}
	return strconv.FormatUint(t.GetClusterID(), 16)
}

func (t *Topology) setRecipient(header http.Header, name string) {
	header.Set(recipientNameHeader, name)
	header.Set(recipientClusterHeader, t.formatClusterID())
}

// CheckRecipient returns a handler that passes only the calls for the node ownName of this cluster to next.
func (t *Topology) CheckRecipient(ownName string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		differs := func(headerName, own string) bool {
			expected := request.Header.Get(headerName)
			return expected != "" && own != "" && expected != own
		}
		if differs(recipientNameHeader, ownName) || differs(recipientClusterHeader, t.formatClusterID()) {
			http.Error(response, "the call is for another node or cluster", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(response, request)
	})
}
