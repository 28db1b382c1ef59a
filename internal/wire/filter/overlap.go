package filter

import "bytes"

// Overlap reports whether some name may match both of two valid filters.
func Overlap(first, second []byte) bool {
	for {
		firstLevel, firstRest, firstHasMore := cutLevel(first)
		secondLevel, secondRest, secondHasMore := cutLevel(second)
		switch {
		case string(firstLevel) == "#" || string(secondLevel) == "#":
			return true
		case string(firstLevel) != "+" && string(secondLevel) != "+" && !bytes.Equal(firstLevel, secondLevel):
			return false
		case !firstHasMore || !secondHasMore:
			return firstHasMore == secondHasMore || string(firstRest) == "#" || string(secondRest) == "#"
		}
		first, second = firstRest, secondRest
	}
}
