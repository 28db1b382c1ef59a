package workload

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	classHeader = "[[topic_class]]\nname = 'c'\n"
	groupHeader = "[[subscriber_group]]\nname = 'g'\ntopic_class = 'c'\n"
)

func newTestPlan(t *testing.T, text string, scale float64) *Plan {
	t.Helper()
	plan, err := NewPlan(Parameters{Text: text, Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func checkEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s = %v, expected %v within %v%%", name, actual, expected, 100*tolerance)
	}
}

func listTimes(class *Class, publisher int) []time.Duration {
	var times []time.Duration
	for schedule := class.NewSchedule(publisher); schedule.Time != Never; schedule.Advance() {
		times = append(times, schedule.Time)
	}
	return times
}

func TestDefaults(t *testing.T) {
	plan := newTestPlan(t, classHeader+groupHeader+"[[fault]]\nat_s = 1\naction = 'kill'\ntarget = 'broker'", 1)
	checkEqual(t, "timeline", [4]time.Duration{plan.Begin, plan.End, plan.Drain, plan.Retention},
		[4]time.Duration{-10 * time.Second, time.Minute, 30 * time.Second, 10 * time.Minute})
	class, group, random := plan.Classes[0], plan.Groups[0], plan.NewRandom(PurposePayload, 0, 0)
	checkEqual(t, "seed", plan.Seed, 1)
	checkEqual(t, "topic name", class.FormatTopic(0, 0), "c/0/0")
	checkEqual(t, "class", [4]any{class.TopicCount, class.ClientCount, class.ArePhones, class.TotalRate}, [4]any{1, 1, true, 1.0})
	checkEqual(t, "payload_bytes", class.PayloadBytes.DrawInteger(&random), 200)
	checkEqual(t, "group", [4]any{group.ClientCount, group.ArePhones, group.ChurnRate + group.ReconnectRate + group.ReadLimit, group.GetStartTime(0)}, [4]any{1, true, 0.0, AtSetup})
	checkEqual(t, "offline_s", group.OfflineSeconds.DrawReal(&random), 5)
	checkEqual(t, "fault", [3]any{len(plan.Faults[0].Ends), plan.Faults[0].Ends[0], plan.Faults[0].Fraction}, [3]any{1, plan.End, 1.0})
}

func TestOverridesReplaceTheFile(t *testing.T) {
	text := "\ufeffseed = 7\r\nwarmup_s = 4\r\n\r\n" + classHeader + "[[fault]]\nat_s = 20\naction = 'kill'\ntarget = 'broker'"
	plan, err := NewPlan(Parameters{Text: text, Scale: 1, Seed: Override[int64]{0, true}, DurationSeconds: Override[float64]{2.5, true}})
	if err != nil {
		t.Fatal(err)
	}
	checkEqual(t, "plan", [5]any{plan.Seed, plan.Begin, plan.End, plan.CountSeconds(), len(plan.Faults)}, [5]any{int64(0), -4 * time.Second, 2500 * time.Millisecond, 3, 0})
}

func TestInvalidFiles(t *testing.T) {
	const fault = classHeader + groupHeader + "[[fault]]\n"
	for _, test := range []struct{ text, expected string }{
		{"", "no [[topic_class]]"},
		{"speed = 1\n" + classHeader, "unknown key speed"},
		{classHeader + "rate = 1", "unknown key topic_class.rate"},
		{"duration_s = 0\n" + classHeader, "duration_s=0"},
		{"warmup_s = nan\n" + classHeader, "warmup_s=NaN"},
		{"[[topic_class]]", "name is required"},
		{classHeader + classHeader, "used twice"},
		{classHeader + "topic_count = 'many'", "line 3"},
		{classHeader + "topic_count = 2_000_000_000", "more than 100000000 topics"},
		{classHeader + "arrival = 'steady'", `arrival="steady"`},
		{classHeader + "scale_dimension = 'bytes'", `scale_dimension="bytes"`},
		{classHeader + "payload_bytes = 31", "payload_bytes=31"},
		{classHeader + "payload_bytes = 40.5", "not an integer"},
		{classHeader + "payload_bytes = { uniform = [90, 80] }", "min <= max"},
		{classHeader + "payload_bytes = { weighted = [[90, 0]] }", "positive total weight"},
		{classHeader + "payload_bytes = { zipf = [90, 1] }", "cannot be a zipf"},
		{classHeader + "ramp_s = 1", "requires start_s"},
		{classHeader + "topic_count = 2\nname_pattern = 'x'", "needs {index}"},
		{classHeader + "lifetime_s = 2\nname_pattern = 'x'", "needs {generation}"},
		{classHeader + "name_pattern = '" + strings.Repeat("x", 129) + "'", "1 to 128 printable"},
		{classHeader + "name_pattern = 'é'", "1 to 128 printable"},
		{classHeader + "[[topic_class]]\nname = 'd'\nname_pattern = 'c/0/0'", "also belongs"},
		{classHeader + "[[subscriber_group]]\nname = 'g'\ntopic_class = 'd'", `topic_class="d"`},
		{classHeader + "[[subscriber_group]]\nname = 'egress'\ntopic_class = 'c'", "reserved"},
		{classHeader + groupHeader + "churn_rate_per_s = -1", "churn_rate_per_s=-1"},
		{fault + "action = 'kill'\ntarget = 'broker'", "at_s is required"},
		{fault + "at_s = 1\naction = 'kill'\ntarget = 'g'", `target="g"`},
		{fault + "at_s = 1\naction = 'disconnect'\ntarget = 'broker'", `target="broker"`},
		{fault + "at_s = 1\naction = 'disconnect'\ntarget = 'g'\nfraction = 2", "fraction=2"},
		{fault + "at_s = 1\naction = 'kill'\ntarget = 'egress'\nreplica_of = 'c'", "replica_of does not apply"},
	} {
		if _, err := NewPlan(Parameters{Text: test.text, Scale: 1}); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("NewPlan(%q) returned %v, expected an error with %q", test.text, err, test.expected)
		}
	}
}

func TestScale(t *testing.T) {
	const class = classHeader + "topic_count = 10\npublishers_per_topic = 4\nconnection_count = 6\npublish_rate_per_s = 2\n"
	const group = groupHeader + "subscribers_per_topic = 10\nconnection_count = 2\nchurn_rate_per_s = 3\nreconnect_rate_per_s = 5\n"
	type counts struct {
		topics, publishers, publisherConnections, subscribers, subscriberConnections int
		rate, churnRate, reconnectRate                                               float64
	}
	for _, test := range []struct {
		dimension string
		scale     float64
		expected  counts
	}{
		{ScaleTopics, 0.25, counts{3, 12, 2, 30, 10, 6, 0.75, 1.25}},
		{ScaleSubscribers, 0.25, counts{10, 40, 2, 30, 3, 20, 0.75, 1.25}},
		{ScalePublishers, 0.25, counts{10, 10, 2, 100, 10, 5, 0.75, 1.25}},
		{ScaleTopics, 1.0 / 1024, counts{1, 4, 1, 10, 10, 2, 3.0 / 1024, 5.0 / 1024}},
	} {
		plan := newTestPlan(t, class+"scale_dimension = '"+test.dimension+"'\n"+group, test.scale)
		c, g := plan.Classes[0], plan.Groups[0]
		checkEqual(t, test.dimension, counts{c.TopicCount, c.ClientCount, c.ConnectionCount, g.ClientCount, g.ConnectionCount, c.TotalRate, g.ChurnRate, g.ReconnectRate}, test.expected)
	}
}

func TestZipf(t *testing.T) {
	plan := newTestPlan(t, classHeader+"topic_count = 3\npublish_rate_per_s = 11\nzipf_exponent = 1\n"+groupHeader+"subscribers_per_topic = { zipf = [6, 1] }", 1)
	for topic, expected := range []float64{18, 9, 6} {
		checkNear(t, "topic rate", plan.Classes[0].GetTopicRate(topic), expected, 1e-9)
	}
	var topics []int
	for subscriber := range plan.Groups[0].ClientCount {
		topics = append(topics, plan.Groups[0].GetInitialTopic(subscriber))
	}
	if expected := []int{0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2}; !slices.Equal(topics, expected) {
		t.Errorf("topics of the subscribers = %v, expected %v", topics, expected)
	}
}

func TestDistributions(t *testing.T) {
	for text, expected := range map[string]map[int]float64{
		"{ uniform = [32, 35] }":                     {32: 0.25, 33: 0.25, 34: 0.25, 35: 0.25},
		"{ weighted = [[40, 3], [50, 0], [60, 1]] }": {40: 0.75, 60: 0.25},
	} {
		const drawCount = 20_000
		plan := newTestPlan(t, classHeader+"payload_bytes = "+text, 1)
		random, shares := plan.NewRandom(PurposePayload, 0, 0), map[int]float64{}
		for range drawCount {
			shares[plan.Classes[0].PayloadBytes.DrawInteger(&random)] += 1.0 / drawCount
		}
		for value, share := range shares {
			checkNear(t, text, share, expected[value], 0.05)
		}
	}
}

func TestArrivals(t *testing.T) {
	for _, test := range []struct {
		arrival string
		// variation is the standard deviation of the intervals divided by their mean.
		variation float64
		isAligned bool
	}{{ArrivalPoisson, 1, false}, {ArrivalPeriodic, 0, false}, {ArrivalSynchronized, 0, true}, {ArrivalBurst, math.Sqrt(7), false}} {
		plan := newTestPlan(t, classHeader+"publishers_per_topic = 2\npublish_rate_per_s = 1000\nburst_size = 4\narrival = '"+test.arrival+"'", 1)
		times := listTimes(plan.Classes[0], 0)
		checkNear(t, test.arrival+" count", float64(len(times)), 35_000, 0.03)
		var sumOfSquares float64
		for i := 1; i < len(times); i++ {
			sumOfSquares += math.Pow((times[i]-times[i-1]).Seconds()*500-1, 2)
		}
		checkNear(t, test.arrival+" variation + 1", math.Sqrt(sumOfSquares/float64(len(times)))+1, test.variation+1, 0.03)
		checkEqual(t, test.arrival+" has t = 0", slices.Contains(times, 0), test.isAligned)
		checkEqual(t, test.arrival+" is shared by publishers", slices.Equal(times, listTimes(plan.Classes[0], 1)), test.isAligned)
		checkEqual(t, test.arrival+" is repeatable", slices.Equal(times, listTimes(plan.Classes[0], 0)), true)
		checkEqual(t, test.arrival+" is within the run", times[0] >= plan.Begin && times[len(times)-1] < plan.End, true)
	}
}

func TestSeedChangesSchedule(t *testing.T) {
	first, second := newTestPlan(t, "seed = 1\n"+classHeader, 1), newTestPlan(t, "seed = 2\n"+classHeader, 1)
	checkEqual(t, "schedules are equal", slices.Equal(listTimes(first.Classes[0], 0), listTimes(second.Classes[0], 0)), false)
}

func TestStartAndRamp(t *testing.T) {
	const ramp = "start_s = 2\nramp_s = 8\n"
	plan := newTestPlan(t, classHeader+"topic_count = 4\narrival = 'synchronized'\n"+ramp+groupHeader+ramp, 1)
	for client, expected := range []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second, 8 * time.Second} {
		checkEqual(t, "first publish", listTimes(plan.Classes[0], client)[0], expected)
		checkEqual(t, "start of the subscriber", plan.Groups[0].GetStartTime(client), expected)
	}
}

func TestLifetime(t *testing.T) {
	plan := newTestPlan(t, classHeader+"topic_count = 2000\nlifetime_s = 20\nname_pattern = 'x-{generation}-{index}-{name}'", 1)
	class := plan.Classes[0]
	checkEqual(t, "topic name", class.FormatTopic(12, 3), "x-3-12-c")
	var total time.Duration
	for topic := range class.TopicCount {
		generation, end := class.GetGeneration(topic, plan.Begin)
		previous, _ := class.GetGeneration(topic, end-1)
		next, nextEnd := class.GetGeneration(topic, end)
		_, lastEnd := class.GetGeneration(topic, plan.End+time.Hour)
		checkEqual(t, "generations", [5]any{generation, previous, next, nextEnd - end, lastEnd}, [5]any{0, 0, 1, 20 * time.Second, Never})
		total += end - plan.Begin
	}
	checkNear(t, "mean first lifetime", total.Seconds()/float64(class.TopicCount), 10, 0.05)
}

func TestSteadyTimesExcludeFaults(t *testing.T) {
	plan := newTestPlan(t, classHeader+groupHeader+`[[fault]]
at_s = 30
action = 'disconnect'
target = 'g'
duration_s = { uniform = [10, 15] }
[[fault]]
at_s = 5
action = 'pause'
target = 'broker'
target_count = 2
duration_s = 10`, 1)
	checkEqual(t, "first fault", [2]any{plan.Faults[0].Action, len(plan.Faults[0].Ends)}, [2]any{ActionPause, 2})
	var transient []int
	for second := range 60 {
		if !plan.IsSteady(time.Duration(second) * time.Second) {
			transient = append(transient, second)
		}
	}
	if expected := []int{5, 6, 7, 15, 16, 17, 30, 31, 32, 40, 41, 42, 43, 44, 45, 46, 47}; !slices.Equal(transient, expected) {
		t.Errorf("transient seconds = %v, expected %v", transient, expected)
	}
}

func TestPublicWorkloadsHaveTheirStatedSize(t *testing.T) {
	for name, expected := range map[string]struct{ deliveryRate, connectionCount float64 }{
		"backend": {3.1e6, 2000}, "peak": {3.2e6, 3.373e6}, "failover": {3.2e6, 3.373e6}, "surge": {5.1e6, 3.373e6},
		"real-phones": {3.3e6, 3.373e6}, "real-phones-failover": {3.3e6, 3.373e6},
	} {
		text, err := os.ReadFile("../../workloads/" + name + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		plan := newTestPlan(t, string(text), 1)
		var publishRate, deliveryRate float64
		for _, class := range plan.Classes {
			if class.Name != "inbox" { // Real phones have those in addition.
				publishRate += class.TotalRate
			}
		}
		for _, group := range plan.Groups {
			deliveryRate += group.DeliveryRate
		}
		publisherCount, subscriberCount := plan.CountConnections()
		checkNear(t, name+" publish rate", publishRate, 1.5e6, 0.01)
		checkNear(t, name+" delivery rate", deliveryRate, expected.deliveryRate, 0.02)
		checkNear(t, name+" connections", float64(publisherCount+subscriberCount), expected.connectionCount, 0.01)
	}
}
