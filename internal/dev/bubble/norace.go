//go:build !race

package bubble

const isRaceDetectorEnabled = false
