package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// UnsetRule is a retention rule that the shards store until the messages from before its removal have expired.
type UnsetRule struct {
	Filter         string
	EndUnixSeconds int64
}

// SetRetention returns the change that adds or replaces rule, or removes its filter's if rule.Retention is 0.
// It returns nil if that is the case already.
func (s *State) SetRetention(rule wire.RetentionRule, unixSeconds int64) (*Change, error) {
	rules := replaceRule(s.RetentionPolicy.Rules, rule)
	if slices.Equal(rules, s.RetentionPolicy.Rules) {
		return nil, nil
	}
	if rule.Retention != 0 {
		if err := s.checkRetentionRule(rule, rules); err != nil {
			return nil, err
		}
		if unset := s.listStoredUnsetRules(rule.Filter, unixSeconds); len(unset)+len(rules) > wire.MaxStoredRuleCount {
			return nil, fmt.Errorf("the shards still store %d rules that were unset, and at most %d in all; the next one is freed at %s",
				len(unset), wire.MaxStoredRuleCount, time.Unix(unset[0].EndUnixSeconds, 0).UTC().Format(time.RFC3339))
		}
	}
	change := s.newChange()
	change.RetentionRule = rule
	change.RuleUnixSeconds = unixSeconds
	return change, nil
}

// listStoredUnsetRules returns those that have yet to end at unixSeconds, apart from that of exceptedFilter, in a new slice.
func (s *State) listStoredUnsetRules(exceptedFilter string, unixSeconds int64) []UnsetRule {
	return slices.DeleteFunc(slices.Clone(s.UnsetRules), func(rule UnsetRule) bool {
		return rule.Filter == exceptedFilter || rule.EndUnixSeconds <= unixSeconds
	})
}

func (s *State) checkRetentionRule(rule wire.RetentionRule, rules []wire.RetentionRule) error {
	switch err := filter.Validate(rule.Filter); {
	case err != nil:
		return err
	case rule.Retention < wire.MinRuleRetention || rule.Retention > s.Cluster.Retention:
		return fmt.Errorf("retention is %s, expected %s to %s, the cluster's --retention", rule.Retention, wire.MinRuleRetention, s.Cluster.Retention)
	case len(rules) > wire.MaxRetentionRuleCount:
		return fmt.Errorf("the cluster has %d retention rules, which is the limit", wire.MaxRetentionRuleCount)
	}
	// An operator who sets such a pair expects the narrower rule to be an exception, and would lose its messages.
	for _, other := range rules {
		shorter, longer := rule, other
		if other.Retention < rule.Retention {
			shorter, longer = other, rule
		}
		if shorter.Retention < longer.Retention && filter.Match([]byte(shorter.Filter), []byte(longer.Filter)) {
			return fmt.Errorf("the rule %q of %s would have no effect, because %q of %s matches all its topics and the shortest rule applies",
				longer.Filter, longer.Retention, shorter.Filter, shorter.Retention)
		}
	}
	return nil
}

func replaceRule(rules []wire.RetentionRule, rule wire.RetentionRule) []wire.RetentionRule {
	rules = slices.DeleteFunc(slices.Clone(rules), func(other wire.RetentionRule) bool { return other.Filter == rule.Filter })
	if rule.Retention != 0 {
		rules = append(rules, rule)
		slices.SortFunc(rules, func(a, b wire.RetentionRule) int { return strings.Compare(a.Filter, b.Filter) })
	}
	return rules
}

func (s *State) applyRetention(change *Change) {
	if change.RetentionRule.Filter != "" {
		s.RetentionPolicy = wire.RetentionPolicy{Version: change.Version, Rules: replaceRule(s.RetentionPolicy.Rules, change.RetentionRule)}
	}
	if rule, now := change.RetentionRule, change.RuleUnixSeconds; now != 0 {
		s.UnsetRules = s.listStoredUnsetRules(rule.Filter, now)
		if rule.Retention == 0 {
			// Messages expire in steps, and so somewhat after the window.
			lifetime := s.Cluster.Retention + s.Cluster.Retention/4
			s.UnsetRules = append(s.UnsetRules, UnsetRule{Filter: rule.Filter, EndUnixSeconds: now + int64(lifetime.Seconds())})
		}
	}
}
