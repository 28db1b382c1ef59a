package filter

import "testing"

func TestSuggestShardKey(t *testing.T) {
	for pattern, expected := range map[string]string{
		"phone/7/#": "phone/+", "phone/7/in/+": "phone/+", "phone/abc/#": "phone/+", "client-7/#": "+",
		"city/7/driver/42/#": "city/+/driver/+", "phone/#": "", "phone/+/7": "", "#": "", "+/7/#": "",
	} {
		if key := SuggestShardKey(pattern); key != expected {
			t.Errorf("SuggestShardKey(%q) = %q, expected %q", pattern, key, expected)
		}
	}
}
