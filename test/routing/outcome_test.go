package routing

import (
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
)

// answerLate sends an early 200, as for a long copy, and then ends its body with a text. It copies nothing.
func answerLate(ending string) fault {
	return func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(w, xml.Header+"  ")
		_ = http.NewResponseController(w).Flush()
		_, _ = io.WriteString(w, ending)
	}
}

func lateError(code, status string) string {
	return "<Error><Code>" + code + "</Code><BatonStatus>" + status + "</BatonStatus></Error>"
}

func TestOnlyTheFinalBodyAcknowledgesACopy(t *testing.T) {
	for name, test := range map[string]struct {
		ending        string
		status        int // through RoundTrip; 0 for an error
		failed, doubt bool
		sent          int // by the SDK
	}{
		"a result":        {"<CopyObjectResult><ETag>e</ETag></CopyObjectResult>", 200, false, false, 1},
		"a refusal":       {lateError("PreconditionFailed", "412"), 412, true, false, 1},
		"a passing one":   {lateError("ServiceUnavailable", "503"), 503, false, false, 2},
		"a doubt":         {lateError("InternalError", "500"), 500, true, true, 1},
		"nothing":         {"", 0, true, true, 1},
		"half a document": {"<CopyObjectResult><ETag>", 0, true, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startOld(t, client.Options{})
			c.injectFirst(1, http.MethodPut, answerLate(test.ending))
			_, err := c.sdk.CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")})
			if sent := len(c.arrived(http.MethodPut)); (err != nil) != test.failed || errors.Is(err, client.ErrIndeterminate) != test.doubt || sent != test.sent {
				t.Errorf("the SDK sent it %d times, and got %v", sent, err)
			}

			c.injectFirst(1, http.MethodPut, answerLate(test.ending))
			r, err := http.NewRequestWithContext(c.Context(), http.MethodPut, "http://any.test/"+bucket+"/copy", nil)
			c.must(err)
			r.Header.Set("X-Amz-Copy-Source", bucket+"/k")
			status := 0
			response, err := c.client.RoundTrip(r)
			if err == nil {
				status = response.StatusCode
				c.must(response.Body.Close())
			}
			if status != test.status || err != nil && !errors.Is(err, client.ErrIndeterminate) {
				t.Errorf("RoundTrip got %d, %v", status, err)
			}
		})
	}
}

// A reserved copy may be sent again, so an early 200 that no result follows costs it only an attempt.
func TestAReservedCopyOutlastsAnAnswerWithNoResult(t *testing.T) {
	for name, ending := range map[string]string{"nothing": "", "half a document": "<CopyObjectResult><ETag>", "a doubt": lateError("InternalError", "500")} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.injectFirst(1, http.MethodPut, answerLate(ending))
			c.must(c.copy("k", "copy"))
			c.holds("copy", "old")
		})
	}
}

func TestAConditionalWriteIsSentAgainAfterAConflict(t *testing.T) {
	t.Run("unreserved", func(t *testing.T) { startOld(t, client.Options{}).outlastConflicts() })
	t.Run("reserved", func(t *testing.T) { startWithoutHedges(t).outlastConflicts() })
}

func (c *cluster) outlastConflicts() {
	conflict := func(_ int, w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusConflict)
		_, _ = io.WriteString(w, "<Error><Code>ConditionalRequestConflict</Code></Error>")
	}
	write := func(body string) error {
		_, err := c.sdk.PutObject(c.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader(body), IfMatch: new("*")})
		return err
	}
	c.injectFirst(2, http.MethodPut, conflict)
	c.must(write("new"))
	c.injectFirst(100, http.MethodPut, conflict)
	err := write("newer")
	if e, ok := errors.AsType[smithy.APIError](err); !ok || e.ErrorCode() != "ConditionalRequestConflict" || errors.Is(err, client.ErrIndeterminate) {
		c.Errorf("after conflicts only: %v", err)
	}
	c.holds("k", "new")
}

func TestTheVersionThatEndsALongCopyReachesItsCaller(t *testing.T) {
	const versionHeader = "X-Amz-Version-Id"
	c := start(t)
	c.injectFirst(100, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		w.Header().Set("Trailer", versionHeader)
		w.Header().Set(extension.HoldHeader, "1m")
		answerLate("<CopyObjectResult><ETag>e</ETag></CopyObjectResult>")(0, w, r, front)
		w.Header().Set(versionHeader, "made")
	})
	stock, url := c.stock(gateway.MaxKept)
	for name, sdk := range map[string]*s3.Client{"the Go client": c.sdk, "a gateway's client": stock} {
		out, err := sdk.CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")})
		c.must(err)
		if got := aws.ToString(out.VersionId); got != "made" {
			t.Errorf("%s gets the version %q", name, got)
		}
	}

	r := c.signed(http.MethodPost, url+"/"+bucket+"/copy?"+extension.ReserveParam, nil, "X-Amz-Copy-Source: "+bucket+"/k")
	reserved, err := http.DefaultClient.Do(r)
	c.must(err)
	c.must(reserved.Body.Close())
	response, err := http.DefaultClient.Do(c.signed(http.MethodPut, url+"/"+bucket+"/copy", nil, "X-Amz-Copy-Source: "+bucket+"/k",
		extension.ReservationHeader+": "+reserved.Header.Get(extension.ReservationHeader)))
	c.must(err)
	_, err = io.Copy(io.Discard, response.Body)
	c.must(errors.Join(err, response.Body.Close()))
	if got := response.Trailer.Get(versionHeader); got != "made" {
		t.Errorf("a Go client behind a gateway gets %s and the trailer %q", response.Status, got)
	}
}
