package mirror

import (
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
)

func TestAnEmptyFileOf1970WithNoETagIsCopied(t *testing.T) {
	v := newMove(t)
	v.from.save("empty", plain("").tagged(""))
	v.from.editListings(replacing("2020-", "1970-"))
	v.run("1 copied, 0 unchanged, 0 deleted")
}

func TestNoWriteReliesOnAConditionThatTheDestinationIgnores(t *testing.T) {
	for method, want := range map[string]string{http.MethodPut: "whole", http.MethodPost: "parts"} {
		t.Run(method, func(t *testing.T) {
			v := newMove(t, "whole")
			v.from.save("parts", inParts(smallestPart, 1))
			v.from.baton, v.to.baton = true, false
			v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
				if r.Method == method {
					r.Header.Del("If-None-Match")
				}
				return serve()
			}
			v.run("1 copied, 0 unchanged, 0 deleted, not " + want)
			v.run("1 copied, 1 unchanged, 0 deleted", acceptingLoss)
			v.expectEqual()
		})
	}
}

func TestAnAppsSaveOfWhatTheMirrorMeantToSendStays(t *testing.T) {
	v := newMove(t, "later", "raced")
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isWrite(r) && r.URL.Path == "/files/later" {
			return nil
		} else if isWrite(r) {
			v.to.save("raced", plain("raced").with("Content-Type", "binary/octet-stream"))
		}
		return serve()
	}
	v.run("1 copied, 0 unchanged, 0 deleted, not later")
	v.to.meddle = nil
	v.to.save("later", plain("later"))
	v.from.save("later", nil)
	v.run("0 copied, 1 unchanged, 0 deleted, not later")
	v.from.save("raced", nil)
	v.run("0 copied, 0 unchanged, 0 deleted, not later, not raced")
}

func TestFilesThatOnlyAListingOfVersionsHasAreCopied(t *testing.T) {
	v := newMove(t, "a", "b+c")
	v.from.shown = func(keys []string) []string { return keys[:1] }
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		query := r.URL.Query()
		if query.Has("versioning") {
			return answerOf(http.StatusOK, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		} else if !query.Has("versions") {
			return serve()
		}
		page := "<ListVersionsResult><IsTruncated>false</IsTruncated>"
		for _, key := range []string{"a", "b+c", "deleted"} {
			if query.Has("encoding-type") {
				key = url.QueryEscape(key)
			}
			page += "<Version><Key>" + key + "</Key><VersionId>1</VersionId><IsLatest>true</IsLatest></Version>"
		}
		return answerOf(http.StatusOK, page+"</ListVersionsResult>")
	}
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.run("0 copied, 2 unchanged, 0 deleted")
	v.expectEqual()
}

func TestAKeyThatCannotReadTagsFailsTheRunAndABetterOneMendsTheCopies(t *testing.T) {
	v := newMove(t, "plain")
	v.from.save("tagged", plain("x").with("X-Amz-Tagging-Count", "1"))
	mayRead := false
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isOfTags(r) && mayRead {
			return answerOf(http.StatusOK, "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>")
		} else if isOfTags(r) {
			return refusal(http.StatusForbidden, "AccessDenied")
		}
		answer := serve()
		if !mayRead {
			answer.Header.Del("X-Amz-Tagging-Count")
		}
		return answer
	}
	v.run("2 copied, 0 unchanged, 0 deleted, not ")
	v.run("0 copied, 2 unchanged, 0 deleted, not ")
	v.run("0 copied, 2 unchanged, 0 deleted", acceptingLoss)
	mayRead = true
	v.run("1 copied, 1 unchanged, 0 deleted")
	if tags := v.to.buckets[bucket]["tagged"].header.Get("X-Amz-Tagging"); tags != "k=v" {
		t.Errorf("the copy's tags are %q", tags)
	}
}

func TestAStateIsRefusedAtAnotherClusterThatHasBuckets(t *testing.T) {
	v := newMove(t, "deleted")
	v.run("1 copied, 0 unchanged, 0 deleted")
	otherSite := newBaton()
	otherSite.buckets[bucket] = map[string]*fakeFile{}
	m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, otherSite), State: v.state}
	if _, err := m.Run(t.Context()); err == nil || len(otherSite.buckets[bucket]) > 0 {
		t.Errorf("the run has brought back %d files, with the error %v", len(otherSite.buckets[bucket]), err)
	}
	v.run("0 copied, 1 unchanged, 0 deleted")
}

func TestAStateThatHasLostItsMarkerIsNotTakenForANewOne(t *testing.T) {
	v := newMove(t, "a")
	v.run("1 copied, 0 unchanged, 0 deleted")
	v.run("0 copied, 1 unchanged, 0 deleted")
	markers, err := filepath.Glob(filepath.Join(v.state, "files", "marker.manifest.*"))
	if err := errors.Join(err, os.Remove(markers[0])); err != nil {
		t.Fatal(err)
	}
	if _, err := openState(v.state); err == nil {
		t.Error("it has opened")
	}
}

func TestTheLastRunFindsAChangeOfTagsAlone(t *testing.T) {
	v := newMove(t, "a")
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isOfTags(r) {
			return answerOf(http.StatusOK, "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>")
		}
		return serve()
	}
	v.run("1 copied, 0 unchanged, 0 deleted")
	for _, change := range []struct{ count, want string }{{"1", "k=v"}, {"0", ""}} {
		v.from.buckets[bucket]["a"].header.Set("X-Amz-Tagging-Count", change.count)
		v.run("1 copied, 0 unchanged, 0 deleted")
		if tags := v.to.buckets[bucket]["a"].header.Get("X-Amz-Tagging"); tags != change.want {
			t.Errorf("the copy's tags are %q, want %q", tags, change.want)
		}
		v.run("0 copied, 1 unchanged, 0 deleted")
	}
}
