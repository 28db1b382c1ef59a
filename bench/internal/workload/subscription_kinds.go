package workload

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/wire/filter"
)

// removeShardKeys applies Parameters.OmitsShardKeys.
func (f *File) removeShardKeys() {
	f.ShardKeys = nil
	for i := range f.SubscriberGroups {
		if group := &f.SubscriberGroups[i]; group.MembersPerPartition == 0 {
			group.FilterPattern = ""
		}
	}
}

// resolvePhonesOf sets PhonesOf, and sizes a class with ScalePhones. It must precede the use of the class's topics.
func (g *Group) resolvePhonesOf(names []string) (phoneCount int, err error) {
	earlierGroups := g.Class.plan.Groups
	for _, name := range names {
		index := slices.IndexFunc(earlierGroups, func(other *Group) bool {
			return other.Name == name && other.ArePhones && other.PhonesOf == nil
		})
		if index < 0 || slices.Contains(g.PhonesOf, earlierGroups[index]) {
			return 0, fmt.Errorf("phones_of has %q twice, or it is no earlier group with phones of its own", name)
		}
		owner := earlierGroups[index]
		for _, other := range earlierGroups {
			// A connection has at most one subscription to a topic.
			if other.Class == g.Class && (other == owner || slices.Contains(other.PhonesOf, owner)) {
				return 0, fmt.Errorf("the phones of %q already subscribe to topic_class %q", name, g.Class.Name)
			}
		}
		g.PhonesOf, phoneCount = append(g.PhonesOf, owner), phoneCount+owner.ClientCount
	}
	if g.Class.table.ScaleDimension != ScalePhones {
		return phoneCount, nil
	}
	if g.PhonesOf == nil || slices.ContainsFunc(earlierGroups, func(other *Group) bool { return other.Class == g.Class }) {
		return 0, fmt.Errorf("topic_class %q has scale_dimension=%q, so it takes one group, which must have phones_of",
			g.Class.Name, ScalePhones)
	}
	return phoneCount, g.Class.setTopicCount(phoneCount)
}

// FormatFilter returns the filter through which the group reads a topic, or "" if it subscribes by name.
func (g *Group) FormatFilter(topic int) string {
	return g.Class.expandPattern(g.filterPattern, topic, 0)
}

// validateFilter checks the first topic's filter. It must match that topic, and not the next one, unless both are
// in the one partition of a consumer group.
func (g *Group) validateFilter() error {
	pattern, class := g.FormatFilter(0), g.Class
	if pattern == "" {
		return nil
	}
	if err := filter.Validate(pattern); err != nil {
		return fmt.Errorf("filter_pattern: %w", err)
	}
	for _, topic := range []int{0, 1, class.PartitionCount} {
		name, isExpected := class.FormatTopic(topic, 0), topic == 0
		if g.MembersPerPartition > 0 {
			isExpected = topic%class.PartitionCount == 0
		}
		if topic < class.TopicCount && filter.Match([]byte(pattern), []byte(name)) != isExpected {
			return fmt.Errorf("the match of filter %q with topic %q is %t, expected %t", pattern, name, !isExpected, isExpected)
		}
	}
	return nil
}
