//go:build race

package transport

const isRaceDetectorEnabled = true
