package statuspage

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

const browserTimeout = time.Minute

// browser drives one Chromium page with the DevTools protocol over a pipe.
type browser struct {
	*testing.T
	requests  *os.File
	responses *os.File
	reader    *bufio.Reader
	sessionID string
	lastID    int
	// problems holds the uncaught exceptions and the Content-Security-Policy violations.
	problems []string
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	b := &browser{T: t}
	childInput, requests, err := os.Pipe()
	b.checkError(err)
	responses, childOutput, err := os.Pipe()
	b.checkError(err)
	b.requests, b.responses, b.reader = requests, responses, bufio.NewReader(responses)
	command := exec.Command(path, "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(), "--disable-gpu", "--disable-quic",
		"--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--hide-scrollbars", "about:blank")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	command.ExtraFiles, command.SysProcAttr = []*os.File{childInput, childOutput}, &syscall.SysProcAttr{Setpgid: true}
	b.checkError(command.Start())
	childInput.Close()
	childOutput.Close()
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
		requests.Close()
		responses.Close()
	})
	var target struct{ TargetID, SessionID string }
	b.callMethod("Target.createTarget", map[string]any{"url": "about:blank"}, &target)
	b.callMethod("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.callMethod("Runtime.enable", nil, nil)
	b.callMethod("Log.enable", nil, nil)
	b.setViewport(1320, 900)
	return b
}

func (b *browser) checkError(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *browser) callMethod(method string, parameters map[string]any, result any) {
	b.Helper()
	b.lastID++
	request, err := json.Marshal(struct {
		ID         int            `json:"id"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
		SessionID  string         `json:"sessionId,omitempty"`
	}{b.lastID, method, parameters, b.sessionID})
	b.checkError(err)
	_, err = b.requests.Write(append(request, 0))
	b.checkError(err)
	b.checkError(b.responses.SetReadDeadline(time.Now().Add(browserTimeout)))
	for {
		line, err := b.reader.ReadBytes(0)
		b.checkError(err)
		var message struct {
			ID                    int
			Method                string
			Params, Result, Error json.RawMessage
		}
		b.checkError(json.Unmarshal(line[:len(line)-1], &message))
		if message.Method == "Runtime.exceptionThrown" || message.Method == "Log.entryAdded" && strings.Contains(string(message.Params), `"source":"security"`) {
			b.problems = append(b.problems, string(message.Params))
		}
		if message.ID != b.lastID {
			continue
		}
		if message.Error != nil {
			b.Fatalf("%s: %s", method, message.Error)
		}
		if result != nil {
			b.checkError(json.Unmarshal(message.Result, result))
		}
		return
	}
}

func (b *browser) setViewport(width, height int) {
	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}, nil)
}

// evaluateScript returns the value of expression as a string.
func (b *browser) evaluateScript(expression string) string {
	b.Helper()
	var response struct {
		Result           struct{ Value string }
		ExceptionDetails json.RawMessage
	}
	b.callMethod("Runtime.evaluate", map[string]any{"expression": "String(" + expression + ")"}, &response)
	if response.ExceptionDetails != nil {
		b.Fatalf("evaluate %s: %s", expression, response.ExceptionDetails)
	}
	return response.Result.Value
}

// waitForText waits until the first element that matches selector contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.Helper()
	for deadline := time.Now().Add(browserTimeout); ; time.Sleep(20 * time.Millisecond) {
		text := b.evaluateScript("document.querySelector('" + selector + "')?.textContent")
		if strings.Contains(text, expected) {
			return
		}
		if time.Now().After(deadline) {
			b.Fatalf("%s has the text %q, expected %q; problems: %v", selector, text, expected, b.problems)
		}
	}
}

func (b *browser) clickElement(selector string) {
	b.Helper()
	b.evaluateScript("document.querySelector('" + selector + "').click()")
}

func (b *browser) typeText(selector, text string) {
	b.Helper()
	b.evaluateScript("[document.querySelector('" + selector + "')].map((input) => { input.focus(); input.select(); })")
	b.callMethod("Input.insertText", map[string]any{"text": text}, nil)
}

func (b *browser) selectOption(selector, value string) {
	b.Helper()
	b.evaluateScript("Object.assign(document.querySelector('" + selector + "'), {value: '" + value + "'}).dispatchEvent(new Event('change'))")
}

// saveScreenshot writes name to the directory EPOCHVOL_SCREENSHOT_DIRECTORY, if that is set.
func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv("EPOCHVOL_SCREENSHOT_DIRECTORY"); directory != "" {
		var screenshot struct{ Data []byte }
		b.callMethod("Page.captureScreenshot", map[string]any{"captureBeyondViewport": true}, &screenshot)
		b.checkError(os.WriteFile(directory+"/"+name, screenshot.Data, 0o644))
	}
}
