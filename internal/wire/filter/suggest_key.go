package filter

import (
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// SuggestShardKey returns a shard key that would confine a valid filter to one shard, or "" if there is no good one.
// It takes the literal levels with a digit for identifiers, or else the last one after the first: "phone/7/in/#" and
// "phone/abc/#" both give "phone/+".
func SuggestShardKey(filter string) string {
	levels := strings.Split(filter, "/")
	if index := slices.IndexFunc(levels, HasWildcard); index >= 0 {
		levels = levels[:index]
	}
	keyLevelCount := 0
	for index, level := range levels {
		isLastChoice := keyLevelCount == 0 && index > 0 && index == len(levels)-1
		if isLastChoice || strings.ContainsAny(level, "0123456789") {
			levels[index], keyLevelCount = "+", index+1
		}
	}
	key := strings.Join(levels[:keyLevelCount], "/")
	if _, err := wire.ParseShardKeys(key); err != nil {
		return ""
	}
	return key
}
