#include "net/http.hpp"

#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <list>
#include <thread>

#include "net/asio_helpers.hpp"

namespace tuvalo::net {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;
using ResponderPtr = std::shared_ptr<HttpResponder>;

TEST(AddressTest, ParsesAndFormats) {
  for (const char* text : {"example.org:80", "10.0.0.1:65535", "[::1]:0"}) {
    EXPECT_EQ(to_string(parse_address(text).value()), text);
  }
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:8x", "::1:80", "a b:1"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

TEST(UrlTest, ParsesUrlsAndQueries) {
  const Url url = parse_url("HTTPS://example.org/a?b=1#c").value();
  EXPECT_TRUE(url.is_https);
  EXPECT_EQ(url.address, (Address{"example.org", 443}));
  EXPECT_EQ(url.target, "/a?b=1");
  EXPECT_FALSE(parse_url("ftp://example.org"));
  EXPECT_FALSE(parse_url("http://example.org/a\r\nb"));
  EXPECT_EQ(parse_query("a=1+2&&b&c=%5B%3d").value(), (HttpFields{{"a", "1 2"}, {"b", ""}, {"c", "[="}}));
  EXPECT_EQ(parse_query("a=" + encode_url_component("+&=\xff ")).value(), (HttpFields{{"a", "+&=\xff "}}));
  EXPECT_FALSE(parse_query("a=%4"));
}

class HttpTest : public testing::Test {
 protected:
  HttpClient start_server(HttpHandler handler, Duration client_timeout = 60s) {
    server = start_http_server(options, std::move(handler)).value();
    options.address = server->get_address();
    return HttpClient("http://" + to_string(options.address), {.timeout = client_timeout, .max_body_bytes = 64 << 20});
  }

  Tcp::socket send_raw_request(const std::string& text) {
    Tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), options.address.port});
    asio::write(socket, asio::buffer(text));
    return socket;
  }

  Tcp::socket open_websocket(const WebSocketHandlers& handlers) {
    start_server(
        [handlers](const HttpRequest&, const ResponderPtr& responder) { responder->accept_websocket(handlers); });
    return request_websocket();
  }

  Tcp::socket request_websocket() {
    return send_raw_request(
        "GET /ws HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n");
  }

  static std::string read_until(Tcp::socket& socket, const std::string& delimiter) {
    std::string text;
    asio::read_until(socket, asio::dynamic_buffer(text), delimiter);
    return text;
  }

  static void reply_with_port(const HttpRequest& request, const ResponderPtr& responder) {
    responder->reply({.body = std::to_string(request.remote_address.port)});
  }

  asio::io_context context;
  HttpServerOptions options{.address = {"127.0.0.1", 0}, .thread_count = 2};
  std::unique_ptr<HttpServer> server;
};

TEST_F(HttpTest, PassesRequestAndTakesReplyFromAnotherThread) {
  HttpClient client = start_server([](const HttpRequest& request, const ResponderPtr& responder) {
    EXPECT_EQ(request.method, "POST");
    EXPECT_EQ(request.path, "/a b");
    EXPECT_EQ(request.raw_query, "x=%31");
    EXPECT_EQ(find_parameter(request.query, "x"), "1");
    EXPECT_EQ(find_header(request.headers, "x-key"), "k");
    std::thread([&] { responder->reply({201, "text/csv", request.body, {{"X-Name", "a\r\nb: c"}}}); }).join();
  });
  const HttpResponse response = client.post("/a%20b?x=%31", "body", {{"X-Key", "k"}}).value();
  EXPECT_EQ(response.status, 201);
  EXPECT_EQ(response.content_type, "text/csv");
  EXPECT_EQ(response.body, "body");
  EXPECT_EQ(find_header(response.headers, "X-Name"), "ab: c");
}

TEST_F(HttpTest, ClientKeepsConnectionAndReconnectsAfterServerRestart) {
  HttpClient client = start_server(reply_with_port);
  EXPECT_EQ(client.get("/").value().body, client.get("/").value().body);
  EXPECT_THAT(start_http_server(options, {}).error().message, HasSubstr("Address already in use"));
  server.reset();
  start_server(reply_with_port);
  EXPECT_EQ(client.get("/").value().status, 200);
}

TEST_F(HttpTest, RefusesBadRequestsByCause) {
  options.max_body_bytes = 100;
  HttpClient client = start_server(reply_with_port);
  EXPECT_EQ(client.post("/", std::string(100'000, 'x')).value().status, 413);
  EXPECT_EQ(client.send_request("GET", "/", "", {{"X", std::string(20'000, 'x')}}).value().status, 431);
  EXPECT_EQ(client.get("/?a=%zz").value().status, 400);
  Tcp::socket socket = send_raw_request("\x01 nonsense\r\n\r\n");
  EXPECT_THAT(read_until(socket, "malformed HTTP request"), HasSubstr(" 400 "));
  EXPECT_EQ(client.get("/").value().status, 200);
}

TEST_F(HttpTest, AnswersAnExpectationOfStatus100) {
  start_server(
      [](const HttpRequest& request, const ResponderPtr& responder) { responder->reply({.body = request.body}); });
  Tcp::socket socket = send_raw_request("POST / HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 4\r\n\r\n");
  EXPECT_EQ(read_until(socket, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  asio::write(socket, asio::buffer(std::string("body")));
  EXPECT_THAT(read_until(socket, "body"), HasSubstr(" 200 "));
}

TEST_F(HttpTest, RefusesHeaderFieldAbove64KiBWhenHeaderLimitIsHigher) {
  options.max_header_bytes = size_t{128} << 10;
  HttpClient client = start_server(reply_with_port);
  const std::string text(70'000, 'x');
  for (const std::string& field : {"Cookie: " + text, text + ": 1"}) {
    Tcp::socket socket = send_raw_request("GET / HTTP/1.1\r\n" + field + "\r\n\r\n");
    EXPECT_THAT(read_until(socket, "\r\n"), HasSubstr(" 431 "));
  }
  EXPECT_EQ(client.get("/?a=" + text).value().status, 200);
}

// The rest of a message after its first line: 4 MB of a header, a field, a chunk line or a trailer that does not end.
std::vector<std::string> make_endless_parts() {
  const std::string chunked = "Transfer-Encoding: chunked\r\n\r\n";
  const std::string line(4'000'000, 'x');
  std::string fields;
  while (fields.size() < line.size()) fields += "a: b\r\n";
  return {fields, "a: " + line, chunked + "1;" + line, chunked + "0\r\n" + fields, chunked + "0\r\na: " + line};
}

TEST_F(HttpTest, RefusesEndlessHeaderChunkLineAndTrailer) {
  start_server(reply_with_port);
  for (const std::string& part : make_endless_parts()) {
    Tcp::socket socket = send_raw_request("POST / HTTP/1.1\r\n" + part.substr(0, 100'000));
    EXPECT_THAT(read_until(socket, "exceeds 16384 bytes"), HasSubstr(" 431 "));
  }
}

TEST_F(HttpTest, ClientRefusesEndlessHeaderChunkLineAndTrailer) {
  Tcp::acceptor acceptor = open_acceptor(context, options.address, false).value();
  for (const std::string& part : make_endless_parts()) {
    Tcp::socket socket(context);
    const std::jthread sender([&] {
      acceptor.accept(socket);
      ErrorCode reset;
      asio::write(socket, asio::buffer("HTTP/1.1 200 OK\r\n" + part), reset);
    });
    HttpClient client("http://" + to_string(to_address(acceptor.local_endpoint())), {.timeout = 60s});
    EXPECT_THAT(client.get("/").error().message, testing::ContainsRegex("header limit|buffer overflow"));
  }
}

TEST_F(HttpTest, ClientSkipsInformationalRepliesUntilItsTimeout) {
  Tcp::acceptor acceptor = open_acceptor(context, options.address, false).value();
  for (const bool is_endless : {false, true}) {
    Tcp::socket socket(context);
    const std::jthread sender([&] {
      acceptor.accept(socket);
      ErrorCode reset;
      for (int count = 0; !reset && (is_endless || count < 2); count = std::min(count + 1, 2))
        asio::write(socket, asio::buffer("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"s), reset);
      asio::write(socket, asio::buffer("HTTP/1.1 429 Too Many Requests\r\nContent-Length: 2\r\n\r\nno"s), reset);
    });
    HttpClient client("http://" + to_string(to_address(acceptor.local_endpoint())), {.timeout = is_endless ? 1s : 60s});
    const Result<HttpResponse> response = client.get("/");
    EXPECT_THAT(response ? fmt::format("{} {}", response->status, response->body) : response.error().message,
                HasSubstr(is_endless ? "timeout" : "429 no"));
  }
}

TEST_F(HttpTest, IdleConnectionsAndUnfinishedRequestsLockNobodyOut) {
  options.max_connection_count = 16;
  options.thread_count = 1;
  HttpClient client = start_server(reply_with_port);
  std::list<Tcp::socket> sockets;
  for (int i = 0; i < 160; ++i) sockets.push_back(send_raw_request(i % 2 == 0 ? "" : "GET / HT"));
  EXPECT_EQ(client.get("/").value().status, 200);
}

TEST_F(HttpTest, ResetsUnreadResponseAtTheByteLimit) {
  constexpr size_t body_bytes = 32 << 20;
  options.max_unsent_response_bytes = body_bytes * 3 / 2;
  HttpClient client = start_server([](const HttpRequest&, const ResponderPtr& responder) {
    responder->reply({.body = std::string(body_bytes, 'x')});
  });
  Tcp::socket unread = send_raw_request("GET / HTTP/1.1\r\nConnection: close\r\n\r\n");
  read_until(unread, "\r\n");
  EXPECT_EQ(client.get("/").value().body.size(), body_bytes);
  std::string rest;
  ErrorCode error;
  asio::read(unread, asio::dynamic_buffer(rest), error);
  EXPECT_EQ(error, asio::error::connection_reset);
}

TEST_F(HttpTest, AnswersUnansweredRequestAndIgnoresLateReply) {
  options.reply_timeout = 10ms;
  options.make_error_response = [](unsigned status, const std::string&) { return HttpResponse{status, "a/b"}; };
  std::promise<ResponderPtr> responder;
  HttpClient client =
      start_server([&](const HttpRequest&, ResponderPtr late) { responder.set_value(std::move(late)); });
  const HttpResponse response = client.get("/").value();
  EXPECT_EQ(response.status, 504);
  EXPECT_EQ(response.content_type, "a/b");
  server.reset();
  responder.get_future().get()->reply({});
}

TEST_F(HttpTest, ClientReportsTimeoutAndNonTlsServer) {
  HttpClient client = start_server([](const HttpRequest&, const ResponderPtr&) {}, 20ms);
  EXPECT_THAT(client.get("/?secret").error().message, testing::EndsWith("/ failed: timeout after 20 ms"));
  EXPECT_FALSE(HttpClient("https://" + to_string(options.address)).get("/"));
}

TEST_F(HttpTest, WebSocketEchoesAndReportsClose) {
  std::shared_ptr<WebSocket> websocket;
  std::promise<void> closed;
  Tcp::socket socket = open_websocket({.on_open = [&](auto opened) { websocket = std::move(opened); },
                                       .on_message = [&](auto text) { websocket->send(std::string(text) + "!"); },
                                       .on_close = [&] { closed.set_value(); }});
  EXPECT_THAT(read_until(socket, "\r\n\r\n"), HasSubstr(" 101 "));
  asio::write(socket, asio::buffer("\x81\x82\0\0\0\0hi"s));  // A text frame with a zero mask.
  EXPECT_EQ(read_until(socket, "!"), "\x81\x03hi!");
  socket.close();
  closed.get_future().wait();
  server.reset();
  websocket->send("ignored");
}

TEST_F(HttpTest, WebSocketSendsABurstWholeAndInOrderBeforeItCloses) {
  std::vector<std::string> messages;
  std::string expected;
  for (size_t index = 0; index < 2'000; ++index) {
    const size_t size = index % 500 == 7 ? 0xffff : index % 126;
    messages.emplace_back(size, static_cast<char>('a' + index % 26));
    expected += (size < 126 ? "\x81"s + static_cast<char>(size) : "\x81\x7e\xff\xff"s) + messages.back();
  }
  Tcp::socket socket = open_websocket({.on_open = [&](const std::shared_ptr<WebSocket>& websocket) {
    for (const std::string& message : messages) websocket->send_deferred([&] { return message; });
    websocket->close();
  }});
  const std::string close_frame = "\x88\x02\x03\xe8";
  EXPECT_TRUE(read_until(socket, close_frame).ends_with("\r\n\r\n" + expected + close_frame));
}

TEST_F(HttpTest, WebSocketClosesSlowReader) {
  options.max_websocket_queued_bytes = 1'000'000;
  std::promise<std::shared_ptr<WebSocket>> opened;
  std::promise<void> closed;
  const Tcp::socket socket = open_websocket({.on_open = [&](const auto& websocket) { opened.set_value(websocket); },
                                             .on_close = [&] { closed.set_value(); }});
  const auto websocket = opened.get_future().get();
  for (int index = 0; index < 500; ++index) websocket->send(std::string(100'000, 'x'));
  EXPECT_EQ(closed.get_future().wait_for(60s), std::future_status::ready);
  server.reset();
}

TEST_F(HttpTest, WebSocketQueuesShareTheServersLimit) {
  options.max_unsent_response_bytes = 12'000'000;
  options.max_websocket_queued_bytes = SIZE_MAX;
  std::atomic<int> close_count = 0;
  std::promise<void> closed;
  const auto fill_queue = [](const std::shared_ptr<WebSocket>& websocket) {
    for (int index = 0; index < 500; ++index) websocket->send(std::string(100'000, 'x'));
  };
  const auto on_close = [&] {
    if (++close_count == 1) closed.set_value();
  };
  const Tcp::socket first = open_websocket({.on_open = fill_queue, .on_close = on_close});
  const Tcp::socket second = request_websocket();
  EXPECT_EQ(closed.get_future().wait_for(60s), std::future_status::ready);
  server.reset();
}

}  // namespace
}  // namespace tuvalo::net
