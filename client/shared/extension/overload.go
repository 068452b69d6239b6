package extension

// SayOverloaded sets the headers of a 503 that sheds load. Both ask for a second's rest. AWS's SDKs read the one in milliseconds.
func SayOverloaded(set func(name, value string)) {
	set(OverloadHeader, "1")
	set("X-Amz-Retry-After", "1000")
}
