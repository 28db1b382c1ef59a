//go:build !race

package sim

const isRaceEnabled = false
