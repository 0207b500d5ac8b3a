package security

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

const (
	minTokenBytes      = 16
	maxTokenBytes      = 256
	maxCredentialBytes = 512
)

func validateToken(token string) error {
	if len(token) < minTokenBytes || len(token) > maxTokenBytes {
		return fmt.Errorf("the length is outside [%d, %d] bytes", minTokenBytes, maxTokenBytes)
	}
	if strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return errors.New("it has a character that is not printable ASCII")
	}
	return nil
}

// LoadTokens returns the whitespace-separated tokens of the file at path or, if path is empty, of the
// environment variable. A source that exists but has no token is an error, so that a secret that failed
// to mount or to expand cannot turn authentication off.
func LoadTokens(path, variable string) ([]string, error) {
	text, isSet := os.LookupEnv(variable)
	if path == "" && !isSet {
		return nil, nil
	}
	if path != "" {
		data, err := readSecretFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the token file: %w", err)
		}
		text, variable = string(data), "the token file"
	}
	tokens := strings.Fields(text)
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s is empty", variable)
	}
	return tokens, nil
}

// readSecretFile leaves path out of its error, because path may be the secret itself, given by mistake.
func readSecretFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if pathError, found := errors.AsType[*fs.PathError](err); found {
		return nil, pathError.Err
	}
	return data, err
}
