package emulator

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
)

// emptyResponse is what S3 has sent, with status 200, while the outcome of a multipart completion is still unknown.
const emptyResponse = `<?xml version="1.0" encoding="UTF-8"?>` + "\n    "

// drawUploadFaults counts the faults that it selects.
func (s *store) drawUploadFaults(request fiber.Ctx) (isEmpty, isCorrupt bool) {
	isMultipart := request.Query("uploadId") != ""
	isPut := request.Method() == http.MethodPut
	isCompletion := isMultipart && request.Method() == http.MethodPost
	createsObject := isCompletion || isPut && !isMultipart
	s.mutex.Lock()
	defer s.mutex.Unlock()
	conditions, counters := s.status.Conditions, &s.status.Counters
	switch {
	case createsObject && drawWithProbability(conditions.EmptyResponseFraction):
		counters.EmptyResponseCount++
		if isCompletion {
			counters.EmptyCompletionCount++
		}
		return true, false
	case isPut && request.Request().Header.ContentLength() > 0 && drawWithProbability(conditions.CorruptUploadFraction):
		counters.CorruptUploadCount++
		return false, true
	}
	return false, false
}

func (s *store) applyUploadFaults(request fiber.Ctx) error {
	isEmpty, isCorrupt := s.drawUploadFaults(request)
	if !isEmpty && !isCorrupt {
		return request.Next()
	}
	body, err := io.ReadAll(request.Request().BodyStream())
	if err != nil {
		return err
	}
	if isEmpty {
		return request.Type("xml").SendString(emptyResponse)
	}
	body[rand.IntN(len(body))] ^= 1
	utils.ContextKeyBodyReader.Set(request, bytes.NewReader(body))
	return request.Next()
}
