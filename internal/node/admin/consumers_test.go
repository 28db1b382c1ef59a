package admin

import (
	"slices"
	"testing"
)

func TestCheckpointWithoutACursorIsNotListed(t *testing.T) {
	name, cursor := Consumer{ID: "1", Name: "loader", LacksCursor: true}, Consumer{ID: "1"}
	for _, test := range []struct {
		name     string
		list     ConsumerList
		expected []Consumer
	}{
		{"name alone", ConsumerList{Consumers: []Consumer{name}}, nil},
		{"missing shard", ConsumerList{Consumers: []Consumer{name}, MissingShardCount: 1}, []Consumer{name}},
		{"name first", ConsumerList{Consumers: []Consumer{name, cursor}}, []Consumer{{ID: "1", Name: "loader"}}},
		{"cursor first", ConsumerList{Consumers: []Consumer{cursor, name}}, []Consumer{{ID: "1", Name: "loader"}}},
	} {
		selectConsumers(&test.list, ConsumersRequest{})
		if !slices.Equal(test.list.Consumers, test.expected) {
			t.Errorf("%s: consumers = %+v, expected %+v", test.name, test.list.Consumers, test.expected)
		}
	}
}
