package security

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestChangedTokenFileAppliesUnlessItIsInvalid(t *testing.T) {
	const oldToken, newToken = "old-secret-0123456789", "new-secret-0123456789"
	const variableToken, peerToken = "variable-secret-0123456789", "peer-secret-0123456789"
	for _, required := range []Access{AccessApplication, AccessOperator} {
		path := filepath.Join(t.TempDir(), "token")
		config := Config{
			ApplicationTokens: []string{
				oldToken,
			},
			OperatorTokens: []string{variableToken},
			NodeTokens:     []string{peerToken},
		}
		applicationPath, operatorPath := path, ""
		if required == AccessOperator {
			config.ApplicationTokens, config.OperatorTokens = config.OperatorTokens, config.ApplicationTokens
			applicationPath, operatorPath = "", path
		}
		policy, err := NewPolicy(config)
		require.NoError(t, err)
		isAccepted := func(token string) bool { return policy.Authorize(EncodeToken(token), required) == nil }
		require.NoError(t, os.WriteFile(path, []byte(oldToken), 0o600))
		bubble.RunTest(t, func(t *testing.T) {
			var log bytes.Buffer
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go policy.WatchClientTokens(ctx, slog.New(slog.NewTextHandler(&log, nil)), applicationPath, operatorPath)
			replaceFile := func(content string, pollCount time.Duration) {
				synctest.Wait()
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				time.Sleep(pollCount * tokenPollInterval)
				synctest.Wait()
			}
			for _, invalid := range []string{"", "short-secret", peerToken} {
				replaceFile(invalid, 5)
				assert.True(t, isAccepted(oldToken))
			}
			assert.Equal(t, 3, strings.Count(log.String(), "the previous ones stay valid"))
			replaceFile(newToken[:minTokenBytes], 1)
			assert.False(t, isAccepted(newToken[:minTokenBytes]), "a file that is being written")

			replaceFile(newToken, 2)
			assert.True(t, isAccepted(newToken))
			assert.False(t, isAccepted(oldToken))
			assert.NoError(t, policy.Authorize(EncodeToken(variableToken), AccessApplication))
			assert.NoError(t, policy.Authorize(EncodeToken(peerToken), AccessNode))
			assert.NotContains(t, log.String(), "secret")
		})
	}
}
