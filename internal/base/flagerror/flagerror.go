// Package flagerror keeps the value of a mistyped flag, which can be a secret, out of error messages.
package flagerror

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// minUnquotedSecretBytes is the minimum length of a token. A shorter argument can be a word of the message.
const minUnquotedSecretBytes = 16

// secretFlagPattern captures the name of a flag that takes a secret, in an argument that lacks the value.
var secretFlagPattern = regexp.MustCompile(`^(\p{Pd}[\w-]*(?:token|secret-key))=?$`)

// mistypedFlagPattern captures an error of the flag parser up to the end of the flag's name. An editor can have
// replaced the hyphens with a dash.
var mistypedFlagPattern = regexp.MustCompile(
	`(?s)^((?:unknown shorthand flag: .+? in|unknown flag:|bad flag syntax:|unknown command) )"?(\p{Pd}[\w-]*).*`)

// RemoveValue returns message without the text that follows the name of a mistyped flag, and without any of
// arguments that follows the flag of a secret, as in "--token= SECRET".
func RemoveValue(message string, arguments []string) string {
	arguments = slices.DeleteFunc(
		slices.Clone(arguments),
		func(argument string) bool { return argument == "=" || argument == "" },
	)
	for index := 1; index < len(arguments); index++ {
		if match := secretFlagPattern.FindStringSubmatch(arguments[index-1]); match != nil {
			message = replaceSecret(message, arguments[index], "[the argument after "+match[1]+"]")
		}
	}
	return mistypedFlagPattern.ReplaceAllString(message, "$1$2")
}

func replaceSecret(message, secret, placeholder string) string {
	// The parser takes a secret with a leading hyphen for a flag.
	if match := mistypedFlagPattern.FindStringSubmatch(message); match != nil && strings.HasPrefix(secret, match[2]) {
		return match[1] + placeholder
	}
	message = strings.ReplaceAll(message, strconv.Quote(secret), placeholder)
	if len(secret) < minUnquotedSecretBytes {
		return message
	}
	return strings.ReplaceAll(message, secret, placeholder)
}
