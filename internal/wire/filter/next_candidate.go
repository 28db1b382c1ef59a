package filter

import "bytes"

// AppendNextCandidate appends a string such that no name above topic and below that string, in byte order, matches a
// valid filter. A search of sorted names thus skips the subtrees that the filter's literal levels exclude.
// It does not apply to the names of redeliveries.
func AppendNextCandidate(buffer, filter, topic []byte) []byte {
	for rest := topic; ; {
		filterLevel, filterRest, filterHasMore := cutLevel(filter)
		topicLevel, topicRest, topicHasMore := cutLevel(rest)
		// parent has the levels that have matched, each with its separator.
		parent := topic[:len(topic)-len(rest)]
		isEqual := string(filterLevel) == "+" || bytes.Equal(filterLevel, topicLevel)
		switch {
		case string(filterLevel) == "#", isEqual && !topicHasMore:
			return buffer
		case isEqual && !filterHasMore:
			return appendSubtreeEnd(buffer, topic[:len(topic)-len(topicRest)])
		case isEqual:
			filter, rest = filterRest, topicRest
		case bytes.Compare(rest, filterLevel) < 0:
			return append(append(buffer, parent...), filterLevel...)
		case bytes.HasPrefix(rest, filterLevel) && rest[len(filterLevel)] < '/':
			// "a-b" is between "a" and "a/b".
			return append(append(append(buffer, parent...), filterLevel...), '/')
		default:
			return appendSubtreeEnd(buffer, parent)
		}
	}
}

// appendSubtreeEnd appends the lowest string above all names that start with parent, which is empty or ends with "/".
func appendSubtreeEnd(buffer, parent []byte) []byte {
	if len(parent) == 0 {
		return append(buffer, 0xff) // No byte of UTF-8 is that high.
	}
	return append(append(buffer, parent[:len(parent)-1]...), '/'+1)
}
