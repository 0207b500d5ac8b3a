package objstore

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
)

// loadAWSConfig bounds each request for credentials by timeout. The SDK shares one refresh between all callers, and
// ignores their contexts, so a request without a response would block the store for ever.
func loadAWSConfig(region string, timeout time.Duration) (aws.Config, error) {
	client := awshttp.NewBuildableClient().WithTimeout(timeout)
	return awsconfig.LoadDefaultConfig(context.Background(),
		awsconfig.WithRegion(region),
		awsconfig.WithHTTPClient(client),
		awsconfig.WithEndpointCredentialOptions(func(options *endpointcreds.Options) { options.HTTPClient = client }))
}
