//! Headless Chromium, driven through ChromeDriver.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Command, Stdio};

use fantoccini::wd::PrintConfiguration;
use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use rustix::process::Signal;
use serde_json::json;
use shadowtee_testing::processes::{ChildGuard, list_process_tree};
use shadowtee_testing::{TIMEOUT, wait_until};

pub struct Browser {
    pub client: Client,
    driver: ChildGuard,
}

impl Browser {
    pub async fn start() -> Self {
        let port =
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap().port();
        let mut command = Command::new("chromedriver");
        let driver = ChildGuard(
            command.arg(format!("--port={port}")).stdout(Stdio::null()).spawn().unwrap(),
        );
        wait_until("ChromeDriver listens", || TcpStream::connect((Ipv4Addr::LOCALHOST, port)).ok());
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--no-first-run",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
            "--ignore-certificate-errors",
        ];
        // Chromium refuses to start as root with its own sandbox.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let capabilities =
            [("goog:chromeOptions".into(), json!({ "args": arguments }))].into_iter().collect();
        let mut builder = ClientBuilder::new(HttpConnector::new());
        let client = builder
            .capabilities(capabilities)
            .connect(&format!("http://127.0.0.1:{port}"))
            .await
            .unwrap();
        Self { client, driver }
    }

    /// Waits for the first element that matches `xpath`.
    pub async fn find(&self, xpath: &str) -> fantoccini::elements::Element {
        let result = self.client.wait().at_most(TIMEOUT).for_element(Locator::XPath(xpath)).await;
        result.unwrap_or_else(|error| panic!("no element matches {xpath}: {error}"))
    }

    pub async fn click(&self, xpath: &str) {
        self.find(xpath).await.click().await.unwrap();
    }

    /// Types `text` into the input with `name`.
    pub async fn enter_text(&self, name: &str, text: &str) {
        self.find(&format!("//input[@name='{name}']")).await.send_keys(text).await.unwrap();
    }

    pub async fn set_viewport_width(&self, width: u32) {
        self.client.set_window_size(width, 900).await.unwrap();
        assert_eq!(self.client.execute("return innerWidth", vec![]).await.unwrap(), width);
    }

    pub async fn read_text(&self, xpath: &str) -> String {
        self.find(xpath).await.text().await.unwrap()
    }

    /// Prints the current page on A4 paper, and returns the number of pages of the PDF.
    pub async fn count_printed_pages(&self) -> usize {
        let document = self.client.print(PrintConfiguration::default()).await.unwrap();
        let text = String::from_utf8_lossy(&document);
        text.matches("/Type /Page").count() - text.matches("/Type /Pages").count()
    }

    pub async fn count_elements(&self, selector: &str) -> usize {
        self.client.find_all(Locator::Css(selector)).await.unwrap().len()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        for process in list_process_tree(self.driver.0.id()) {
            process.try_send_signal(Signal::KILL);
        }
    }
}
