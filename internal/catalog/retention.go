package catalog

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// RetentionPath lists the retention rules for GET. PUT ?filter=FILTER&retention=DURATION[&mqtt_delivery=MODE] sets
// one, and DELETE ?filter=FILTER unsets it. All answer with a RetentionResponse.
const RetentionPath = PathPrefix + "retention"

// RetentionResponse has the rules after a request.
type RetentionResponse struct {
	// Default is the cluster's window, which applies to topics without a rule.
	Default time.Duration        `json:"default"`
	Rules   []wire.RetentionRule `json:"rules"`
	Changed bool                 `json:"changed"`
	// AcceptsMQTTDelivery is always true. The command line of the previous release requires it.
	AcceptsMQTTDelivery bool `json:"accepts_mqtt_delivery"`
}

func (a *Agent) addRetentionHandlers(mux *http.ServeMux) {
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		mux.Handle(method+" "+RetentionPath, serveJSON(func(r *http.Request) (any, error) {
			rule, err := parseRetentionRule(method, r)
			if err != nil {
				return nil, badRequestError{err}
			}
			var response RetentionResponse
			return &response, a.queryLeaderWithRetry(r.Context(), query{Operation: operationRetention, RetentionRule: rule}, &response)
		}))
	}
}

// parseRetentionRule returns the zero rule for a GET.
func parseRetentionRule(method string, r *http.Request) (rule wire.RetentionRule, err error) {
	if method == http.MethodGet {
		return rule, nil
	}
	rule.Filter = r.URL.Query().Get("filter")
	if method == http.MethodPut {
		text := r.URL.Query().Get("retention")
		if rule.Retention, err = time.ParseDuration(text); err != nil || rule.Retention <= 0 {
			return rule, fmt.Errorf("retention is %.100q, expected a positive duration such as 30s", text)
		}
		rule.IsMQTTLatestOnly, err = wire.ParseDelivery(cmp.Or(r.URL.Query().Get("mqtt_delivery"), wire.DeliveryAll))
		if err != nil {
			return rule, fmt.Errorf("mqtt_delivery %w", err)
		}
	}
	return rule, filter.Validate(rule.Filter)
}

// changeRetention only lists the rules if rule is zero.
func (l *leader) changeRetention(rule wire.RetentionRule) (*RetentionResponse, error) {
	isChanged, err := l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		return state.SetRetention(rule, time.Now().Unix())
	})
	if isChanged {
		l.agent.logger.Info("retention rule changed", "filter", rule.Filter, "retention", rule.Retention)
	}
	state := l.node.fsm.getState()
	return &RetentionResponse{
		Default: state.Cluster.Retention, Rules: append([]wire.RetentionRule{}, state.RetentionPolicy.Rules...),
		Changed: isChanged, AcceptsMQTTDelivery: true,
	}, err
}

// selectMQTTPolicy returns nil unless policy has a rule that is latest-only for MQTT.
func selectMQTTPolicy(policy wire.RetentionPolicy) *wire.RetentionPolicy {
	if !slices.ContainsFunc(policy.Rules, func(rule wire.RetentionRule) bool { return rule.IsMQTTLatestOnly }) {
		return nil
	}
	return &policy
}

// adoptProvisionalPolicy ignores a policy that is nil or not newer.
func (a *Agent) adoptProvisionalPolicy(policy *wire.RetentionPolicy) {
	if known := a.provisionalPolicy.Load(); policy != nil && (known == nil || known.Version < policy.Version) {
		a.provisionalPolicy.Store(policy)
	}
}

// ListRetentionRules returns the rules that this node last got from a leader, or else the provisional ones. The caller
// must not modify them.
func (a *Agent) ListRetentionRules() []wire.RetentionRule {
	if policy := cmp.Or(a.retentionPolicy.Load(), a.provisionalPolicy.Load()); policy != nil {
		return policy.Rules
	}
	return nil
}
