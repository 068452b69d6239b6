package sts

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/s3err"
)

// STS's limits.
const (
	leastSeconds, usualSeconds, mostSeconds = 900, 3600, 43_200
	maxPolicyChars                          = 2048
	// maxPackedBytes bounds a policy in a token. No policy in ASCII comes to as much.
	maxPackedBytes = 2048
)

var nameForm = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)

func invalid(format string, args ...any) error {
	return s3err.BadRequest("ValidationError", fmt.Sprintf(format, args...))
}

// ParseCall returns the session that an AssumeRole asks for. Baton has no roles and no accounts, so RoleArn and
// ExternalId choose nothing.
func ParseCall(params sigv4.Query, now time.Time) (*Session, error) {
	if action := params.Get("Action"); action != "AssumeRole" {
		return nil, s3err.BadRequest("InvalidAction", fmt.Sprintf("Of STS, Baton implements only AssumeRole, and not %.80q.", action))
	}
	s := &Session{Name: params.Get("RoleSessionName"), Expires: now.Unix() + usualSeconds, Nonce: rand.Uint64()}
	for _, p := range params {
		var err error
		switch p.Name {
		case "Action", "Version", "RoleArn", "RoleSessionName", "ExternalId":
		case "DurationSeconds":
			seconds, _ := strconv.ParseInt(p.Value, 10, 32) // what is no number is out of range too
			if seconds < leastSeconds || seconds > mostSeconds {
				return nil, invalid("DurationSeconds must be from %d to %d.", leastSeconds, mostSeconds)
			}
			s.Expires = now.Unix() + seconds
		case "Policy":
			s.Policy, err = packablePolicy(p.Value)
		case "PolicyArns", "Tags", "TransitiveTagKeys", "ProvidedContexts":
			if p.Value == "" { // an SDK's way to send an empty list
				continue
			}
			fallthrough
		default:
			err = invalid("Baton does not support the parameter %.80q.", p.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	if !nameForm.MatchString(s.Name) {
		return nil, invalid("RoleSessionName must have 2 to 64 letters, digits or any of _+=,.@-")
	}
	return s, nil
}

func packablePolicy(text string) (Policy, error) {
	if utf8.RuneCountInString(text) > maxPolicyChars {
		return nil, invalid("Policy may have at most %d characters.", maxPolicyChars)
	}
	policy, err := ParsePolicy(text)
	if err != nil {
		return nil, s3err.BadRequest("MalformedPolicyDocument", "The policy is refused, because "+err.Error()+".")
	}
	if packed, _ := policy.MarshalMsg(nil); len(packed) > maxPackedBytes { // strings and numbers always marshal
		return nil, s3err.BadRequest("PackedPolicyTooLarge", fmt.Sprintf("The policy's names take more than %d bytes of UTF-8.", maxPackedBytes))
	}
	return policy, nil
}

// Answer returns the XML document of a successful AssumeRole.
func Answer(s *Session, token string, c sigv4.Credentials, requestID string) any {
	parent := ParentOf(token)
	return struct {
		XMLName    xml.Name `xml:"https://sts.amazonaws.com/doc/2011-06-15/ AssumeRoleResponse"`
		AccessKey  string   `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		SecretKey  string   `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token      string   `xml:"AssumeRoleResult>Credentials>SessionToken"`
		Expiration string   `xml:"AssumeRoleResult>Credentials>Expiration"`
		ARN        string   `xml:"AssumeRoleResult>AssumedRoleUser>Arn"`
		ID         string   `xml:"AssumeRoleResult>AssumedRoleUser>AssumedRoleId"`
		RequestID  string   `xml:"ResponseMetadata>RequestId"`
	}{
		AccessKey: c.AccessKey, SecretKey: c.SecretKey, Token: token, Expiration: time.Unix(s.Expires, 0).UTC().Format(time.RFC3339),
		ARN: "arn:aws:sts::000000000000:assumed-role/" + parent + "/" + s.Name, ID: parent + ":" + s.Name, RequestID: requestID,
	}
}

// codeFor has STS's codes for those of S3 that it lacks.
var codeFor = map[string]string{"InvalidAccessKeyId": "InvalidClientTokenId", "InvalidToken": "InvalidClientTokenId", "SlowDown": "Throttling"}

// Refusal returns the XML document of an error.
func Refusal(e *s3err.Error, requestID string) any {
	fault := "Sender"
	if e.Status/100 == 5 {
		fault = "Receiver"
	}
	return struct {
		XMLName   xml.Name `xml:"https://sts.amazonaws.com/doc/2011-06-15/ ErrorResponse"`
		Type      string   `xml:"Error>Type"`
		Code      string   `xml:"Error>Code"`
		Message   string   `xml:"Error>Message"`
		RequestID string   `xml:"RequestId"`
	}{Type: fault, Code: cmp.Or(codeFor[e.Code], e.Code), Message: e.Message, RequestID: requestID}
}
