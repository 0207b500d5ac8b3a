// Package buildinfo identifies the source that a binary was built from.
package buildinfo

import "runtime/debug"

// release is the version number of the first section of CHANGELOG.md.
const release = "0.9.0"

// version replaces the result of GetVersion if the linker sets it with -X.
var version string

// GetVersion returns the release's number. A build in a git checkout adds "+COMMIT", and ".dirty" if files were changed.
func GetVersion() string {
	if version != "" {
		return version
	}
	info, found := debug.ReadBuildInfo()
	if !found {
		return release
	}
	return formatVersion(info.Settings)
}

func formatVersion(settings []debug.BuildSetting) string {
	var commit, suffix string
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(len(setting.Value), 12)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".dirty"
		}
	}
	return release + commit + suffix
}
