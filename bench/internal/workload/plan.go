package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Never is later than every time of a run.
	Never = time.Duration(math.MaxInt64)
	// AtSetup is the start time of a client that connects before the warm-up.
	AtSetup = time.Duration(math.MinInt64)

	maxTopicBytes = 128
	// maxClientCount bounds the topics and the clients of one table, and with them the size of a plan.
	maxClientCount = 100_000_000
)

// Parameters determine a Plan.
type Parameters struct {
	Text                   string
	Scale                  float64
	Seed                   Override[int64]
	WarmupSeconds          Override[float64]
	DurationSeconds        Override[float64]
	DrainSeconds           Override[float64]
	ResponseTimeoutSeconds Override[float64]
	// RunID replaces {run} in names, which separates a run from earlier ones on the same cluster. "" means "0".
	RunID string
	// OmitsShardKeys also makes phones subscribe by name instead of by filter_pattern, which would be a wide filter.
	OmitsShardKeys bool
}

// Override replaces a value of the file if IsSet. It is not a pointer, because gob turns a pointer to 0 into nil.
type Override[T any] struct {
	Value T
	IsSet bool
}

func (o Override[T]) applyTo(value *T) {
	if o.IsSet {
		*value = o.Value
	}
}

// Plan is a workload at one scale. Its times are relative to the start of the measurement.
type Plan struct {
	Seed  int64
	Scale float64
	Begin time.Duration // start of the warm-up; not positive
	End   time.Duration // start of the drain
	Drain time.Duration
	// ResponseTimeout is the time after which a publish is unknown and a subscribe has failed.
	ResponseTimeout time.Duration
	Retention       time.Duration
	RunID           string
	ShardKeys       wire.ShardKeys
	RealPhones      *RealPhones // nil if the phones have clean sessions
	Classes         []*Class
	Groups          []*Group
	// Faults are sorted by start time and omit those that start after the measurement.
	Faults []*PlannedFault

	transientWindows [][2]time.Duration
}

// Clients describes the publishers of a class or the subscribers of a group.
// Client j uses connection j mod ConnectionCount.
type Clients struct {
	ClientCount     int
	ConnectionCount int
	ArePhones       bool

	ramp  Ramp
	begin time.Duration
}

// Class is a scaled topic class.
type Class struct {
	Clients
	Index              int
	Name               string
	TopicCount         int
	PartitionCount     int
	PublishersPerTopic int
	TotalRate          float64
	PayloadBytes       Distribution

	plan      *Plan
	table     TopicClass
	lifetime  time.Duration
	zipfTotal float64
}

// Group is a scaled subscriber group.
type Group struct {
	Clients
	Index                  int
	Name                   string
	Class                  *Class
	MaxSubscribersPerTopic int
	DeliveryRate           float64
	ChurnRate              float64
	ReconnectRate          float64
	OfflineSeconds         Distribution
	ReadLimit              float64
	// PhonesOf are the groups whose phones hold this group's subscriptions. Such a group has no connections.
	PhonesOf []*Group
	// MembersPerPartition, unless 0, makes the clients the members of one consumer group per partition of the class.
	MembersPerPartition int

	filterPattern string
	// cumulativeCounts[i] is the number of initial subscribers of topics 0 to i.
	cumulativeCounts []int32
}

// ConvertSeconds converts seconds to a duration, saturating at Never.
func ConvertSeconds(seconds float64) time.Duration {
	if seconds >= Never.Seconds() {
		return Never
	}
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// NewPlan parses, validates and scales a workload.
func NewPlan(parameters Parameters) (*Plan, error) {
	if !(parameters.Scale > 0) || math.IsInf(parameters.Scale, 0) {
		return nil, fmt.Errorf("scale=%v is not a finite number above 0", parameters.Scale)
	}
	file, err := ParseFile(parameters.Text)
	if err != nil {
		return nil, err
	}
	parameters.Seed.applyTo(&file.Seed)
	parameters.WarmupSeconds.applyTo(&file.WarmupSeconds)
	parameters.DurationSeconds.applyTo(&file.DurationSeconds)
	parameters.DrainSeconds.applyTo(&file.DrainSeconds)
	parameters.ResponseTimeoutSeconds.applyTo(&file.ResponseTimeoutSeconds)
	if err := file.validate(); err != nil {
		return nil, err
	}
	plan := &Plan{
		Seed: file.Seed, Scale: parameters.Scale,
		Begin: -ConvertSeconds(file.WarmupSeconds), End: ConvertSeconds(file.DurationSeconds),
		Drain: ConvertSeconds(file.DrainSeconds), Retention: ConvertSeconds(file.RetentionSeconds),
		ResponseTimeout: ConvertSeconds(file.ResponseTimeoutSeconds),
		RunID:           cmp.Or(parameters.RunID, "0"), RealPhones: file.RealPhones,
	}
	if parameters.OmitsShardKeys {
		file.removeShardKeys()
	}
	if plan.ShardKeys, err = wire.ParseShardKeys(file.ShardKeys...); err != nil {
		return nil, fmt.Errorf("shard_keys: %w", err)
	}
	for _, table := range file.TopicClasses {
		if err := plan.addClass(table); err != nil {
			return nil, fmt.Errorf("topic_class %q: %w", table.Name, err)
		}
	}
	for _, table := range file.SubscriberGroups {
		if err := plan.addGroup(table); err != nil {
			return nil, fmt.Errorf("subscriber_group %q: %w", table.Name, err)
		}
	}
	plan.addFaults(file.Faults)
	return plan, nil
}

// scaleCount saturates above maxClientCount, which its callers reject.
func scaleCount(value, scale float64) int {
	if value == 0 {
		return 0
	}
	return int(min(max(1, math.Floor(value*scale+0.5)), maxClientCount+1))
}

func (p *Plan) getScale(table TopicClass, dimension string) float64 {
	if table.ScaleDimension == dimension {
		return p.Scale
	}
	return 1
}

func (p *Plan) newClients(clientCount, connectionCount int, ramp Ramp) Clients {
	clients := Clients{ClientCount: clientCount, ConnectionCount: clientCount, ArePhones: connectionCount == 0, ramp: ramp, begin: p.Begin}
	if !clients.ArePhones {
		clients.ConnectionCount = min(connectionCount, clientCount)
	}
	return clients
}

func (p *Plan) addClass(table TopicClass) error {
	class := &Class{
		Index: len(p.Classes), Name: table.Name, PayloadBytes: table.PayloadBytes,
		PartitionCount:     table.PartitionCount,
		PublishersPerTopic: scaleCount(float64(table.PublishersPerTopic), p.getScale(table, ScalePublishers)),
		plan:               p, table: table, lifetime: ConvertSeconds(table.LifetimeSeconds),
	}
	p.Classes = append(p.Classes, class)
	return class.setTopicCount(scaleCount(float64(table.TopicCount), p.getScale(table, ScaleTopics)))
}

// setTopicCount derives the publishers and the rates from topicCount.
func (c *Class) setTopicCount(topicCount int) error {
	p, table := c.plan, c.table
	c.TopicCount, c.zipfTotal = topicCount, 0
	publisherCount := c.TopicCount * c.PublishersPerTopic
	if max(c.TopicCount, publisherCount) > maxClientCount {
		return fmt.Errorf("more than %d topics or publishers at scale=%v", maxClientCount, p.Scale)
	}
	c.Clients = p.newClients(publisherCount, scaleCount(float64(table.ConnectionCount), p.Scale), table.Ramp)
	if publisherCount > 0 {
		c.TotalRate = table.PublishRate * p.getScale(table, ScalePublishers) * float64(c.TopicCount)
	}
	for topic := range c.TopicCount {
		c.zipfTotal += math.Pow(float64(topic+1), -table.ZipfExponent)
	}
	return c.validateNames()
}

func (c *Class) validateNames() error {
	pattern := c.table.NamePattern
	if c.TopicCount > 1 && !strings.Contains(pattern, "{index}") {
		return fmt.Errorf("name_pattern=%q needs {index} for %d topics", pattern, c.TopicCount)
	}
	lastGeneration := 0
	if c.lifetime > 0 {
		if !strings.Contains(pattern, "{generation}") {
			return fmt.Errorf("name_pattern=%q needs {generation} because lifetime_s is set", pattern)
		}
		lastGeneration = int((c.plan.End-c.plan.Begin)/c.lifetime) + 1
	}
	name := c.FormatTopic(max(c.TopicCount-1, 0), lastGeneration)
	if name == "" || len(name) > maxTopicBytes || strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' }) {
		return fmt.Errorf("topic name %q is not 1 to %d printable ASCII characters", name, maxTopicBytes)
	}
	for _, other := range c.plan.Classes {
		if name := c.FormatTopic(0, 0); other != c && name == other.FormatTopic(0, 0) {
			return fmt.Errorf("topic name %q also belongs to topic_class %q", name, other.Name)
		}
	}
	return nil
}

func (p *Plan) findClass(name string) *Class {
	return p.Classes[slices.IndexFunc(p.Classes, func(class *Class) bool { return class.Name == name })]
}

func (p *Plan) addGroup(table SubscriberGroup) error {
	class := p.findClass(table.TopicClass)
	group := &Group{
		Index: len(p.Groups), Name: table.Name, Class: class, OfflineSeconds: table.OfflineSeconds, ReadLimit: table.ReadLimit,
		ChurnRate: table.ChurnRate * p.Scale, ReconnectRate: table.ReconnectRate * p.Scale,
		MembersPerPartition: table.MembersPerPartition, filterPattern: table.FilterPattern,
	}
	phoneCount, err := group.resolvePhonesOf(table.PhonesOf)
	if err != nil {
		return err
	}
	group.cumulativeCounts = make([]int32, class.TopicCount)
	random := p.NewRandom(PurposeSubscriberCount, group.Index, 0)
	distribution := &table.SubscribersPerTopic
	subscriberCount := 0
	for topic := range class.TopicCount {
		var value float64
		if distribution.kind == kindZipf {
			value = distribution.values[0] / math.Pow(float64(topic+1), distribution.exponent)
		} else {
			value = float64(distribution.DrawInteger(&random))
		}
		count := scaleCount(value, p.getScale(class.table, ScaleSubscribers))
		subscriberCount += count
		if subscriberCount > maxClientCount {
			return fmt.Errorf("more than %d subscribers at scale=%v", maxClientCount, p.Scale)
		}
		group.cumulativeCounts[topic] = int32(subscriberCount)
		group.MaxSubscribersPerTopic = max(group.MaxSubscribersPerTopic, count)
		group.DeliveryRate += float64(count) * class.GetTopicRate(topic)
	}
	connectionCount := scaleCount(float64(table.ConnectionCount), p.Scale)
	if connectionCount > 0 {
		connectionCount = max(connectionCount, group.MaxSubscribersPerTopic, group.MembersPerPartition)
	}
	switch {
	case group.MembersPerPartition > 0:
		group.Clients = p.newClients(class.PartitionCount*group.MembersPerPartition, connectionCount, table.Ramp)
	case group.PhonesOf == nil:
		group.Clients = p.newClients(subscriberCount, connectionCount, table.Ramp)
	case subscriberCount == 0:
		return fmt.Errorf("subscribers_per_topic gives no topic of class %q a share of the phones", class.Name)
	default:
		group.Clients = Clients{ClientCount: phoneCount, ArePhones: true}
		group.DeliveryRate *= float64(phoneCount) / float64(subscriberCount)
	}
	p.Groups = append(p.Groups, group)
	return group.validateFilter()
}

// CountConnections returns the numbers of publisher connections and subscriber connections.
func (p *Plan) CountConnections() (publisherCount, subscriberCount int) {
	for _, class := range p.Classes {
		publisherCount += class.ConnectionCount
	}
	for _, group := range p.Groups {
		subscriberCount += group.ConnectionCount
	}
	return publisherCount, subscriberCount
}

// IsMeasured reports whether t is in the measurement.
func (p *Plan) IsMeasured(t time.Duration) bool {
	return t >= 0 && t < p.End
}

// CountSeconds returns the length of the measurement in seconds, rounded up.
func (p *Plan) CountSeconds() int {
	return int((p.End + time.Second - 1) / time.Second)
}

// GetStartTime returns the time at which a client starts, or AtSetup.
func (c *Clients) GetStartTime(client int) time.Duration {
	if c.ramp.StartSeconds == nil {
		return AtSetup
	}
	return max(c.begin, ConvertSeconds(*c.ramp.StartSeconds+c.ramp.RampSeconds*float64(client)/float64(c.ClientCount)))
}

// GetTopicRate returns the mean publishes per second of a topic.
func (c *Class) GetTopicRate(topic int) float64 {
	return c.TotalRate * math.Pow(float64(topic+1), -c.table.ZipfExponent) / c.zipfTotal
}

// FormatTopic returns the name of one generation of a topic.
func (c *Class) FormatTopic(topic, generation int) string {
	return c.expandPattern(c.table.NamePattern, topic, generation)
}

func (c *Class) expandPattern(pattern string, topic, generation int) string {
	name := strings.ReplaceAll(pattern, "{index}", strconv.Itoa(topic))
	name = strings.ReplaceAll(name, "{partition}", strconv.Itoa(topic%c.PartitionCount))
	name = strings.ReplaceAll(name, "{run}", c.plan.RunID)
	name = strings.ReplaceAll(name, "{generation}", strconv.Itoa(generation))
	return strings.ReplaceAll(name, "{name}", c.Name)
}

// GetGeneration returns the generation of a topic at time t and the time at which it ends, or Never.
func (c *Class) GetGeneration(topic int, t time.Duration) (generation int, end time.Duration) {
	if c.lifetime == 0 {
		return 0, Never
	}
	random := c.plan.NewRandom(PurposeLifetime, c.Index, topic)
	end = c.plan.Begin + c.lifetime - time.Duration(random.DrawFraction()*float64(c.lifetime))
	t = min(t, c.plan.End-1)
	if t >= end {
		generation = int((t-end)/c.lifetime) + 1
	}
	end += time.Duration(generation) * c.lifetime
	if end >= c.plan.End {
		end = Never
	}
	return generation, end
}

// GetInitialTopic returns the topic with which a subscriber starts.
func (g *Group) GetInitialTopic(subscriber int) int {
	if g.PhonesOf != nil {
		// The counts are only weights here.
		subscriber = subscriber * int(g.cumulativeCounts[len(g.cumulativeCounts)-1]) / g.ClientCount
	}
	return sort.Search(len(g.cumulativeCounts), func(topic int) bool { return int(g.cumulativeCounts[topic]) > subscriber })
}

// HotFanOut is the number of phones on one topic whose writes or reads take a core a few milliseconds.
const HotFanOut = 200

// HasHotTopic reports whether the group has at least HotFanOut phones on one topic.
func (g *Group) HasHotTopic() bool {
	return g.ArePhones && g.PhonesOf == nil && g.MaxSubscribersPerTopic >= HotFanOut
}
