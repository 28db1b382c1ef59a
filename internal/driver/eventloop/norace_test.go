//go:build !race

package eventloop

const isRaceDetectorEnabled = false
