package security

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// tokenPollInterval separates the two equal reads after which a file's tokens apply. One read could see a part of it.
const tokenPollInterval = time.Second

// WatchClientTokens applies the changes of the token files until ctx ends. A path is empty if its tokens are from a
// variable. The node tokens stay, because a mistake in their file would otherwise disconnect all nodes at once.
func (p *Policy) WatchClientTokens(ctx context.Context, logger *slog.Logger, applicationPath, operatorPath string) {
	// A pipe can be read only once.
	isWatched := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode().IsRegular()
	}
	watchesApplication, watchesOperator := isWatched(applicationPath), isWatched(operatorPath)
	applied, previous, lastFailure := p.config, p.config, ""
	for (watchesApplication || watchesOperator) && syncutil.Sleep(ctx, tokenPollInterval) {
		current := applied
		var applicationError, operatorError error
		if watchesApplication {
			current.ApplicationTokens, applicationError = LoadTokens(applicationPath, "")
		}
		if watchesOperator {
			current.OperatorTokens, operatorError = LoadTokens(operatorPath, "")
		}
		err := errors.Join(applicationError, operatorError)
		if err == nil && hasEqualClientTokens(current, previous) && !hasEqualClientTokens(current, applied) {
			if err = p.replaceTokens(current); err == nil {
				applied = current
				logger.Info("reloaded the tokens",
					"application_count", len(current.ApplicationTokens), "operator_count", len(current.OperatorTokens))
			}
		}
		if previous = current; err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Error("the tokens cannot be reloaded; the previous ones stay valid", "error", err)
		}
	}
}

func hasEqualClientTokens(left, right Config) bool {
	return slices.Equal(left.ApplicationTokens, right.ApplicationTokens) &&
		slices.Equal(left.OperatorTokens, right.OperatorTokens)
}
