package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// The paths of the admin API. Errors are plain text with a status other than 200.
const (
	// PathPrefix is where NewHandler is mounted.
	PathPrefix = "/v1/cluster/"
	// StatusPath answers GET with a control.Status.
	StatusPath = PathPrefix + "status"
	// TopicPath answers GET ?name=TOPIC with a control.TopicStatus.
	TopicPath = PathPrefix + "topic"
	// SafeToStopPath answers GET ?node=NAME (repeatable) or ?zone=ZONE with a control.StopVerdict.
	SafeToStopPath = PathPrefix + "safe-to-stop"
	// DrainPath, UndrainPath and RemovePath take a POST of NodesRequest and echo it.
	DrainPath   = PathPrefix + "drain"
	UndrainPath = PathPrefix + "undrain"
	RemovePath  = PathPrefix + "remove"
	// RecoverPath answers a POST of RecoverRequest with a RecoverResponse.
	RecoverPath = PathPrefix + "recover"
	// UpgradePath answers GET with an UpgradeStatus.
	UpgradePath = PathPrefix + "upgrade"
	// FinalizePath takes a POST and ignores its body.
	FinalizePath = UpgradePath + "/finalize"
)

// NodesRequest names brokers.
type NodesRequest struct {
	Nodes []string `json:"nodes"`
}

// RecoverRequest declares the replicas of the named brokers lost.
type RecoverRequest struct {
	Nodes  []string `json:"nodes"`
	DryRun bool     `json:"dry_run"`
	// Catalog also rebuilds a catalog that has lost the majority of its voters.
	Catalog bool `json:"catalog"`
	// Force restores a backup even if its data directories are of different times, or lack some shards.
	Force bool `json:"force,omitempty"`
}

// RecoverResponse says what a RecoverRequest affects.
type RecoverResponse struct {
	Nodes   []string `json:"nodes"`
	Applied bool     `json:"applied"`
	control.LossImpact
	// Policies is set for a rebuild of the catalog.
	Policies *PolicyCounts `json:"policies,omitempty"`
	// BackupTime is set for a restore, unless the previous release has made the backup.
	BackupTime time.Time `json:"backup_time,omitzero"`
}

// PolicyCounts describes the bans and retention rules with which a rebuilt catalog starts.
type PolicyCounts struct {
	BanCount           int `json:"ban_count"`
	RetentionRuleCount int `json:"retention_rule_count"`
}

// badRequestError is a fault in the HTTP request itself.
type badRequestError struct{ error }

// NewHandler returns the admin API under PathPrefix. The caller authenticates requests.
func (a *Agent) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+StatusPath, serveJSON(func(r *http.Request) (any, error) { return a.GetStatus(r.Context()) }))
	mux.Handle("GET "+TopicPath, serveJSON(a.serveTopic))
	mux.Handle("GET "+SafeToStopPath, serveJSON(a.serveSafeToStop))
	mux.Handle("POST "+RecoverPath, serveJSON(a.serveRecover))
	mux.Handle("GET "+UpgradePath, serveJSON(func(r *http.Request) (any, error) { return a.GetUpgradeStatus(r.Context()) }))
	mux.Handle("POST "+FinalizePath, serveJSON(func(r *http.Request) (any, error) { return struct{}{}, a.Finalize(r.Context()) }))
	a.addBanHandlers(mux)
	a.addRetentionHandlers(mux)
	for path, kind := range map[string]operation{DrainPath: operationDrain, UndrainPath: operationUndrain, RemovePath: operationRemove} {
		mux.Handle("POST "+path, serveJSON(func(r *http.Request) (any, error) {
			var body NodesRequest
			if err := decodeBody(r, &body, &body.Nodes); err != nil {
				return nil, err
			}
			return body, a.queryLeaderWithRetry(r.Context(), query{Operation: kind, Names: body.Nodes}, nil)
		}))
	}
	return mux
}

func serveJSON(handle func(*http.Request) (any, error)) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := handle(r)
		if err != nil {
			http.Error(w, err.Error(), getStatusCode(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(body) // The only possible error is a client that has gone.
	}), maxRequestBytes/8)
}

func getStatusCode(err error) int {
	switch {
	case errors.As(err, new(badRequestError)):
		return http.StatusBadRequest
	case errors.Is(err, control.ErrUnknownNode):
		return http.StatusNotFound
	case errors.Is(err, errRefused):
		return http.StatusConflict
	default:
		return http.StatusServiceUnavailable
	}
}

// decodeBody decodes the request into body, whose list of names must not be empty, except for a rebuild of the catalog.
func decodeBody(r *http.Request, body any, names *[]string) error {
	decoder := json.NewDecoder(r.Body)
	// A misspelled dry_run must not run the request.
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return badRequestError{fmt.Errorf("decode the request body: %w", err)}
	}
	*names = removeDuplicates(*names)
	if request, isRecovery := body.(*RecoverRequest); len(*names) == 0 && (!isRecovery || !request.Catalog) {
		return badRequestError{errors.New(`the request's "nodes" names no node`)}
	}
	return nil
}

func (a *Agent) serveTopic(r *http.Request) (any, error) {
	name := r.URL.Query().Get("name")
	if err := wire.ValidateTopic([]byte(name)); err != nil {
		return nil, badRequestError{err}
	}
	return a.GetTopicStatus(r.Context(), name)
}

// GetTopicStatus describes the group of a valid topic name.
func (a *Agent) GetTopicStatus(ctx context.Context, name string) (*control.TopicStatus, error) {
	var status control.TopicStatus
	return &status, a.queryAnyBroker(ctx, query{Operation: operationTopic, Topic: name}, &status)
}

func (a *Agent) serveSafeToStop(r *http.Request) (any, error) {
	q := query{Operation: operationSafeToStop, Names: r.URL.Query()["node"], Zone: r.URL.Query().Get("zone")}
	if len(q.Names) == 0 && q.Zone == "" {
		return nil, badRequestError{errors.New("the query needs a node or a zone parameter")}
	}
	var verdict control.StopVerdict
	err := a.queryLeaderWithRetry(r.Context(), q, &verdict)
	if errors.Is(err, errNoLeader) {
		return control.StopVerdict{Nodes: append([]string{}, q.Names...), Reasons: []string{errNoLeader.Error() + ", so a restarted broker could not rejoin"}}, nil
	}
	return verdict, err
}

func (a *Agent) serveRecover(r *http.Request) (any, error) {
	var body RecoverRequest
	if err := decodeBody(r, &body, &body.Nodes); err != nil {
		return nil, err
	}
	return a.recoverBrokers(r.Context(), body)
}

func (a *Agent) recoverBrokers(ctx context.Context, body RecoverRequest) (*RecoverResponse, error) {
	result := &RecoverResponse{}
	q := query{Operation: operationRecover, Names: body.Nodes, DryRun: body.DryRun, IsForced: body.Force}
	if body.Catalog {
		q.Operation = operationRebuild
		return result, retryQuery(ctx, func() error { return a.queryWithoutLeader(ctx, q, result) }, control.ErrRetry)
	}
	err := a.queryLeaderWithRetry(ctx, q, result)
	if errors.Is(err, errNoLeader) {
		err = fmt.Errorf("%w; if most of its voters are among the lost brokers, add --catalog", err)
	}
	return result, err
}
