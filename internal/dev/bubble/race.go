//go:build race

package bubble

const isRaceDetectorEnabled = true
