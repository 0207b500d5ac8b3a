// Package flagerror keeps the value of a mistyped flag, which can be a secret, out of error messages.
package flagerror

import "regexp"

// mistypedFlagPattern captures an error of the flag parser up to the end of the flag's name. An editor can have
// replaced the hyphens with a dash.
var mistypedFlagPattern = regexp.MustCompile(
	`(?s)^((?:unknown shorthand flag: .+? in|unknown flag:|bad flag syntax:|unknown command) )"?(\p{Pd}[\w-]*).*`)

// RemoveValue returns message without the text that follows the name of a mistyped flag.
func RemoveValue(message string) string { return mistypedFlagPattern.ReplaceAllString(message, "$1$2") }
