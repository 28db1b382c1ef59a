package main

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/node/admin"
)

func TestUnmeasuredBacklogIsNullInJSON(t *testing.T) {
	for filter, expected := range map[string]string{
		"":  `"pending_count":null,"lag_ms":null,"window_ratio":null,"dead_letter_count":null`,
		"#": `"pending_count":0,"lag_ms":0,"window_ratio":0,"dead_letter_count":0`,
	} {
		var output strings.Builder
		err := printConsumerLines(&output, []*consumerRow{{Consumer: admin.Consumer{Filter: filter}}})
		if err != nil || !strings.Contains(output.String(), expected) || strings.Count(output.String(), "lag_ms") != 1 {
			t.Errorf("filter %q: line = %s with error %v, expected %s", filter, output.String(), err, expected)
		}
	}
}
