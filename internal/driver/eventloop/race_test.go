//go:build race

package eventloop

const isRaceDetectorEnabled = true
