package objstore

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledRequestForCredentialsIsRepeated(t *testing.T) {
	var hasStalled atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if !hasStalled.Swap(true) {
			<-t.Context().Done()
		}
		fmt.Fprint(response, `{"AccessKeyId": "access", "SecretAccessKey": "secret"}`)
	}))
	t.Cleanup(server.Close)
	// The mock is the only source of credentials.
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL)
	config, err := loadAWSConfig("us-east-1", 200*time.Millisecond)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, Retry(ctx, func(ctx context.Context) error {
		_, err := config.Credentials.Retrieve(ctx)
		return err
	}))
}

func TestRegionOfAmazonS3DefaultsToTheVariable(t *testing.T) {
	t.Setenv("AWS_REGION", "eu-west-1")
	for expected, config := range map[string]S3Config{
		"eu-west-1": {}, "eu-west-2": {Region: "eu-west-2"}, "us-east-1": {Endpoint: "http://127.0.0.1"},
	} {
		config.Bucket, config.AccessKey = "bucket", "access"
		store, err := NewS3(config)
		require.NoError(t, err)
		require.Equal(t, expected, store.client.Options().Region)
	}
}
