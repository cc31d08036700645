"""The tables."""

import uuid
from datetime import UTC, datetime
from typing import Any, ClassVar

from sqlalchemy import BigInteger, CheckConstraint, DateTime, ForeignKey, Identity, Text, func
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

from pantry import IS_V2


def get_current_time() -> datetime:
    return datetime.now(UTC)


class Base(DeclarativeBase):
    type_annotation_map: ClassVar = {
        str: Text,
        datetime: DateTime(timezone=True),
        dict[str, Any]: JSONB,
    }


class Customer(Base):
    __tablename__ = "customers"
    id: Mapped[int] = mapped_column(primary_key=True)
    email: Mapped[str] = mapped_column(unique=True)
    name: Mapped[str]
    phone: Mapped[str]
    password_hash: Mapped[str]
    stripe_customer_id: Mapped[str]
    verification_code: Mapped[str | None]
    loyalty_points: Mapped[int] = mapped_column(default=0)
    created_at: Mapped[datetime] = mapped_column(server_default=func.now())


class Login(Base):
    __tablename__ = "logins"
    token_hash: Mapped[str] = mapped_column(primary_key=True)
    customer_id: Mapped[int] = mapped_column(ForeignKey("customers.id"))
    expires_at: Mapped[datetime]
    customer: Mapped[Customer] = relationship(lazy="joined")


class Product(Base):
    __tablename__ = "products"
    id: Mapped[int] = mapped_column(primary_key=True)
    category: Mapped[str] = mapped_column(index=True)
    title: Mapped[str]
    description: Mapped[str]
    price_cents: Mapped[int]
    sold_count: Mapped[int] = mapped_column(default=0)


class Basket(Base):
    __tablename__ = "baskets"
    id: Mapped[uuid.UUID] = mapped_column(primary_key=True, default=uuid.uuid4)
    customer_id: Mapped[int] = mapped_column(ForeignKey("customers.id"))
    updated_at: Mapped[datetime] = mapped_column(default=get_current_time)
    items: Mapped[list["BasketItem"]] = relationship(
        cascade="all, delete-orphan", order_by="BasketItem.product_id"
    )


class BasketItem(Base):
    __tablename__ = "basket_items"
    id: Mapped[int] = mapped_column(BigInteger, Identity(), primary_key=True)
    basket_id: Mapped[uuid.UUID] = mapped_column(ForeignKey("baskets.id"), index=True)
    product_id: Mapped[int] = mapped_column(ForeignKey("products.id"))
    quantity: Mapped[int] = mapped_column(CheckConstraint("quantity BETWEEN 1 AND 50"))
    product: Mapped[Product] = relationship(lazy="joined")


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(primary_key=True)
    customer_id: Mapped[int] = mapped_column(ForeignKey("customers.id"), index=True)
    basket_id: Mapped[uuid.UUID] = mapped_column(ForeignKey("baskets.id"), unique=True)
    status: Mapped[str] = mapped_column(
        CheckConstraint("status IN ('paid', 'declined', 'cancelled')")
    )
    total_cents: Mapped[int]
    address: Mapped[str]
    options: Mapped[dict[str, Any]]
    tracking_token: Mapped[str]
    payment_intent_id: Mapped[str | None]
    deliver_at: Mapped[datetime]
    created_at: Mapped[datetime] = mapped_column(default=get_current_time)
    if IS_V2:
        schema_version: Mapped[int] = mapped_column(default=2)


class AuditEvent(Base):
    __tablename__ = "audit_events"
    id: Mapped[int] = mapped_column(BigInteger, Identity(), primary_key=True)
    order_id: Mapped[int] = mapped_column(ForeignKey("orders.id"))
    kind: Mapped[str]
    details: Mapped[dict[str, Any]]
    created_at: Mapped[datetime] = mapped_column(server_default=func.now())
