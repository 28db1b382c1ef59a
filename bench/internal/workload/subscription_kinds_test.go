package workload

import (
	"strings"
	"testing"
)

const kindsWorkload = `shard_keys = ['phone/+']
[real_phones]
session_expiry_s = 100
will_delay_s = 10
[[topic_class]]
name = 'city'
topic_count = 4
[[topic_class]]
name = 'phone'
scale_dimension = 'phones'
[[topic_class]]
name = 'cell'
name_pattern = 'cell/{partition}/{index}'
topic_count = 9
partition_count = 3
[[subscriber_group]]
name = 'riders'
topic_class = 'city'
subscribers_per_topic = 5
reconnect_rate_per_s = 1
[[subscriber_group]]
name = 'inboxes'
topic_class = 'phone'
phones_of = ['riders']
filter_pattern = 'phone/{index}/#'
[[subscriber_group]]
name = 'dispatch'
topic_class = 'cell'
connection_count = 1
members_per_partition = 2
filter_pattern = 'cell/{partition}/+'
`

func TestSubscriptionKinds(t *testing.T) {
	plan := newTestPlan(t, kindsWorkload, 1)
	inboxes, dispatch := plan.Groups[1], plan.Groups[2]
	if inboxes.Class.TopicCount != 20 || inboxes.GetInitialTopic(19) != 19 || inboxes.FormatFilter(19) != "phone/19/#" {
		t.Errorf("inboxes = %+v, expected a topic and a filter for each of 20 phones", inboxes)
	}
	if dispatch.ClientCount != 6 || dispatch.ConnectionCount != 2 || dispatch.FormatFilter(4) != "cell/1/+" {
		t.Errorf("dispatch = %+v, expected 3 groups whose 2 members have different connections", dispatch)
	}
	plan, err := NewPlan(Parameters{Text: kindsWorkload, Scale: 1, OmitsShardKeys: true})
	if err != nil || !plan.ShardKeys.IsZero() ||
		plan.Groups[1].FormatFilter(0) != "" || plan.Groups[2].FormatFilter(0) == "" {
		t.Errorf("plan without shard keys = %+v, %v; expected filters only for the consumer groups", plan, err)
	}
}

func TestInvalidSubscriptionKinds(t *testing.T) {
	const disconnect = "[[fault]]\nat_s = 1\naction = 'disconnect'\ntarget = 'riders'\n"
	for _, test := range []struct{ original, replacement, expected string }{
		{"['phone/+']", "['phone/#']", "shard_keys"},
		{"will_delay_s = 10", "will_delay_s = 101", "will_delay_s=101"},
		{"will_delay_s = 10", "will_delay_s = 10\nqos = 2", "unknown key real_phones.qos"},
		{"reconnect_rate_per_s = 1", "reconnect_rate_per_s = 1\noffline_s = 60", "offline_s=60"},
		{"['riders']", "['dispatch']", "no earlier group"},
		{"['riders']", "['riders', 'riders']", "twice"},
		{"['riders']", "['riders']\nchurn_rate_per_s = 1", "phones_of excludes"},
		{"phones_of = ['riders']", "", "must have phones_of"},
		{"topic_class = 'phone'", "topic_class = 'city'", "already subscribe"},
		{"'phone/{index}/#'", "'phone/#'", `topic "phone/1/0" is true`},
		{"'cell/{partition}/+'", "'cell/{partition}/{index}'", `topic "cell/0/3" is false`},
		{"connection_count = 1", "", "requires filter_pattern and connection_count"},
		{"members_per_partition = 2", "", "filter_pattern requires"},
		{"partition_count = 3", "partition_count = 0", "partition_count=0"},
		{"[real_phones]", disconnect + "[real_phones]", "does not apply to real phones"},
	} {
		_, err := NewPlan(Parameters{Text: strings.Replace(kindsWorkload, test.original, test.replacement, 1), Scale: 1})
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q, the error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}
