package wire

import "testing"

func TestCutKeySkipsNoSuccessor(t *testing.T) {
	const topic = "trip/42"
	key := string(MakeMessageKey([]byte(topic), Position{Epoch: 1, Sequence: 2}))
	for maxBytes := range len(key) {
		if cut := CutRetainedKey(key, maxBytes); cut >= topic || len(cut) > maxBytes {
			t.Errorf("CutRetainedKey with maxBytes=%d = %q, expected a shorter name before %q", maxBytes, cut, topic)
		}
	}
	if cut := CutRetainedKey(MakeShardEndKey(ShardCursor{Generation: 1}), 4); cut < AfterAllTopics {
		t.Errorf("the cut key of a shard's end is %q, expected one after all topics", cut)
	}
}
