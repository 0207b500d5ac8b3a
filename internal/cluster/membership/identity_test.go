package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

func TestAnEtcdWithAnotherIDElectsNobodyAndHoldsNoValue(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	client.getExpectedID = func() string { return "expected" }
	elections := startCampaign(t, client, "first")
	require.ErrorIs(t, client.PutValue(t.Context(), "logs/0", []byte("owner")), ErrOtherEtcd)
	_, err := client.GetValue(t.Context(), "logs/0")
	require.ErrorIs(t, err, ErrOtherEtcd)
	_, err = client.ListNodes(t.Context())
	require.ErrorIs(t, err, ErrOtherEtcd)
	require.Never(t, func() bool { return len(elections) > 0 }, 3*retryDelay, pollInterval)

	_, err = client.PutValueIfAbsent(t.Context(), EtcdIDValue, []byte("expected"))
	require.NoError(t, err)
	receiveValue(t, elections)
	require.NoError(t, client.PutValue(t.Context(), "logs/0", []byte("owner")))
}
