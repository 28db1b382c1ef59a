package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

const (
	// maxSeconds keeps every sum of times far from the overflow of time.Duration.
	maxSeconds = 1e7
	maxCount   = math.MaxInt32
	maxRate    = 1e9
	// maxPartitionCount and maxMemberCount are the servers' limits on one subject's groups and on a group's members.
	maxPartitionCount = 1024
	maxMemberCount    = 512
)

var nodeTargets = []string{TargetBroker, TargetIngress, TargetEgress, TargetMachine}

// validator collects every error of a file, each prefixed with the table that it is in.
type validator struct {
	table string
	errs  []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errs = append(v.errs, errors.New(v.table+fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) requireRange(key string, value, minimum, maximum float64) {
	v.require(value >= minimum && value <= maximum, "%s=%v is outside [%v, %.0f]", key, value, minimum, maximum)
}

func (v *validator) requireOneOf(key, value string, allowed ...string) {
	v.require(slices.Contains(allowed, value), "%s=%q is not one of %q", key, value, allowed)
}

func (v *validator) requireNewName(name string, names *[]string) {
	v.require(name != "", "name is required")
	v.require(!slices.Contains(*names, name), "name=%q is used twice", name)
	*names = append(*names, name)
}

func (v *validator) requireDistribution(key string, distribution Distribution, minimum, maximum float64) {
	v.require(distribution.kind != kindZipf || key == "subscribers_per_topic", "%s cannot be a zipf distribution", key)
	for _, value := range distribution.values {
		v.requireRange(key, value, minimum, maximum)
	}
}

func (v *validator) requireIntegers(key string, distribution Distribution, minimum, maximum float64) {
	v.requireDistribution(key, distribution, minimum, maximum)
	for _, value := range distribution.values {
		v.require(value == math.Trunc(value), "%s=%v is not an integer", key, value)
	}
}

func (v *validator) requireRamp(ramp Ramp) {
	v.requireRange("ramp_s", ramp.RampSeconds, 0, maxSeconds)
	v.require(ramp.RampSeconds == 0 || ramp.StartSeconds != nil, "ramp_s=%v requires start_s", ramp.RampSeconds)
	if ramp.StartSeconds != nil {
		v.requireRange("start_s", *ramp.StartSeconds, -maxSeconds, maxSeconds)
	}
}

func (f *File) validate() error {
	v := &validator{}
	v.requireRange("warmup_s", f.WarmupSeconds, 0, maxSeconds)
	v.requireRange("duration_s", f.DurationSeconds, 0.001, maxSeconds)
	v.requireRange("drain_s", f.DrainSeconds, 0, maxSeconds)
	v.requireRange("response_timeout_s", f.ResponseTimeoutSeconds, 1, maxSeconds)
	v.requireRange("retention_s", f.RetentionSeconds, 0.001, maxSeconds)
	v.require(len(f.TopicClasses) > 0, "the workload has no [[topic_class]]")
	var classNames, groupNames []string
	for _, class := range f.TopicClasses {
		v.table = fmt.Sprintf("topic_class %q: ", class.Name)
		v.requireNewName(class.Name, &classNames)
		class.validate(v)
	}
	for _, group := range f.SubscriberGroups {
		v.table = fmt.Sprintf("subscriber_group %q: ", group.Name)
		v.requireNewName(group.Name, &groupNames)
		group.validate(v, classNames)
		f.validateSubscriptionKind(v, group)
	}
	if f.RealPhones != nil {
		v.table = "real_phones: "
		f.RealPhones.validate(v)
	}
	for i, fault := range f.Faults {
		v.table = fmt.Sprintf("fault %d: ", i)
		v.require(fault.Action != ActionDisconnect || f.supportsDisconnect(fault.Target),
			"action=%q does not apply to real phones, to phones_of or to consumer groups", fault.Action)
		fault.validate(v, classNames, groupNames)
	}
	return errors.Join(v.errs...)
}

func (c TopicClass) validate(v *validator) {
	v.requireRange("topic_count", float64(c.TopicCount), 0, maxCount)
	v.requireOneOf("scale_dimension", c.ScaleDimension, ScaleTopics, ScaleSubscribers, ScalePublishers, ScalePhones)
	v.requireRange("partition_count", float64(c.PartitionCount), 1, maxPartitionCount)
	if c.LifetimeSeconds != 0 {
		v.requireRange("lifetime_s", c.LifetimeSeconds, 0.001, maxSeconds)
	}
	v.requireRange("publishers_per_topic", float64(c.PublishersPerTopic), 0, maxCount)
	v.requireRange("connection_count", float64(c.ConnectionCount), 0, maxCount)
	v.requireRange("publish_rate_per_s", c.PublishRate, 0, maxRate)
	v.requireRange("zipf_exponent", c.ZipfExponent, 0, 100)
	v.requireOneOf("arrival", c.Arrival, ArrivalPoisson, ArrivalPeriodic, ArrivalSynchronized, ArrivalBurst)
	v.requireRange("burst_size", float64(c.BurstSize), 1, maxCount)
	v.requireIntegers("payload_bytes", c.PayloadBytes, MinPayloadBytes, MaxPayloadBytes)
	v.requireRamp(c.Ramp)
}

func (g SubscriberGroup) validate(v *validator, classNames []string) {
	v.require(!slices.Contains(nodeTargets, g.Name), "name=%q is reserved for fault targets", g.Name)
	v.requireOneOf("topic_class", g.TopicClass, classNames...)
	v.requireIntegers("subscribers_per_topic", g.SubscribersPerTopic, 0, maxCount)
	v.requireRange("connection_count", float64(g.ConnectionCount), 0, maxCount)
	v.requireRange("churn_rate_per_s", g.ChurnRate, 0, maxRate)
	v.requireRange("reconnect_rate_per_s", g.ReconnectRate, 0, maxRate)
	v.requireDistribution("offline_s", g.OfflineSeconds, 0, maxSeconds)
	v.requireRange("read_limit_per_s", g.ReadLimit, 0, maxRate)
	v.requireRamp(g.Ramp)
}

func (f Fault) validate(v *validator, classNames, groupNames []string) {
	v.require(f.AtSeconds != nil, "at_s is required")
	if f.AtSeconds != nil {
		v.requireRange("at_s", *f.AtSeconds, -maxSeconds, maxSeconds)
	}
	v.requireOneOf("action", f.Action, ActionKill, ActionRestart, ActionPause, ActionIsolate, ActionDisconnect)
	if f.Action == ActionDisconnect {
		v.requireOneOf("target", f.Target, groupNames...)
	} else {
		v.requireOneOf("target", f.Target, nodeTargets...)
	}
	v.requireDistribution("duration_s", f.DurationSeconds, 0, maxSeconds)
	v.requireRange("target_count", float64(f.TargetCount), 1, 10_000)
	v.requireRange("fraction", f.Fraction, 0, 1)
	if f.ReplicaOf != "" {
		v.requireOneOf("replica_of", f.ReplicaOf, classNames...)
		v.require(f.Target == TargetBroker || f.Target == TargetMachine, "replica_of does not apply to target=%q", f.Target)
	}
}

func (r *RealPhones) validate(v *validator) {
	v.requireRange("session_expiry_s", float64(r.SessionExpirySeconds), 1, maxSeconds)
	v.requireRange("will_delay_s", float64(r.WillDelaySeconds), 1, float64(r.SessionExpirySeconds))
	v.requireRange("reconnect_delay_s", r.ReconnectDelaySeconds, 0, maxSeconds)
}

func (f *File) supportsDisconnect(groupName string) bool {
	return !slices.ContainsFunc(f.SubscriberGroups, func(g SubscriberGroup) bool {
		return g.Name == groupName &&
			(len(g.PhonesOf) > 0 || g.MembersPerPartition > 0 || (f.RealPhones != nil && g.ConnectionCount == 0))
	})
}

// validateSubscriptionKind checks phones_of, members_per_partition and filter_pattern against the other keys.
func (f *File) validateSubscriptionKind(v *validator, g SubscriberGroup) {
	hasLifetime := slices.ContainsFunc(f.TopicClasses, func(c TopicClass) bool {
		return c.Name == g.TopicClass && c.LifetimeSeconds > 0
	})
	isStatic := g.ChurnRate == 0 && g.ReconnectRate == 0 && g.ReadLimit == 0 && g.StartSeconds == nil
	const dynamicKeys = "churn_rate_per_s, reconnect_rate_per_s, read_limit_per_s and start_s"
	isRealPhone := f.RealPhones != nil && g.ConnectionCount == 0
	v.requireRange("members_per_partition", float64(g.MembersPerPartition), 0, maxMemberCount)
	if len(g.PhonesOf) > 0 {
		v.require(isStatic && g.ConnectionCount == 0, "phones_of excludes connection_count, %s", dynamicKeys)
	}
	if g.MembersPerPartition > 0 {
		counts := g.SubscribersPerTopic.values
		v.require(g.FilterPattern != "" && g.ConnectionCount > 0,
			"members_per_partition requires filter_pattern and connection_count")
		v.require(isStatic && len(counts) == 1 && counts[0] == 1,
			"members_per_partition excludes subscribers_per_topic, %s", dynamicKeys)
	}
	if g.FilterPattern != "" {
		v.require(isRealPhone || g.MembersPerPartition > 0, "filter_pattern requires real phones or members_per_partition")
		v.require(g.ChurnRate == 0 && !hasLifetime, "filter_pattern excludes churn_rate_per_s and a class with lifetime_s")
	}
	if isRealPhone && g.ReconnectRate > 0 {
		// The audit counts every session that ends as lost.
		v.requireDistribution("offline_s", g.OfflineSeconds, 0, float64(f.RealPhones.SessionExpirySeconds)/2)
	}
}
