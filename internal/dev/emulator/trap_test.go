package emulator

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestTrappedRequestGetsNoResponseAndIsAppliedAsSelected(t *testing.T) {
	client, endpoint := startStore(t)
	for _, action := range []TrapAction{TrapDrop, TrapApplyFirst, TrapApplyLate} {
		ctx, abandonRequest := context.WithCancel(t.Context())
		reports := make(chan TrappedRequest, 1)
		go func() {
			defer abandonRequest()
			trap := Trap{
				Method:     http.MethodPut,
				KeyPattern: "^" + string(action) + "/",
				Action:     action,
				Hold:       300 * time.Millisecond,
				Timeout:    time.Minute,
			}
			report, err := WaitForTrap(ctx, endpoint, trap)
			assert.NoError(t, err)
			reports <- report
		}()
		// The PUTs before the trap is set succeed.
		var key string
		var err error
		for index := 0; err == nil; index++ {
			key = fmt.Sprintf("%s/%d", action, index)
			_, err = client.Put(ctx, key, []byte("segue"), objstore.PutOptions{})
		}
		require.Equal(t, key, (<-reports).Key)
		isStored := func() bool {
			_, _, err := client.Get(t.Context(), key)
			return err == nil
		}
		switch action {
		case TrapDrop:
			time.Sleep(600 * time.Millisecond)
			require.False(t, isStored())
		case TrapApplyFirst:
			require.True(t, isStored())
		case TrapApplyLate:
			require.Eventually(t, isStored, 10*time.Second, 10*time.Millisecond)
		}
	}
}
